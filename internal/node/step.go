package node

import (
	"context"
	"fmt"
	"time"

	"example.com/cascade/internal/replication/protocol"
)

// lazySyncInterval spaces the fsyncs of relays and readers, which acknowledge
// nothing and can fetch a lost tail again.
const lazySyncInterval = 100 * time.Millisecond

// maxInlineSyncDuration is the longest sync after which a stream still waits for the next. A slower
// disk would keep it from reading heartbeats and confirming rounds, so that each end took the other for lost.
const maxInlineSyncDuration = 50 * time.Millisecond

// step calls input with exclusive access to the replica, unless the runtime has
// stopped. It then ships what that has appended, and has runSyncer sync it.
func (r *ReplicaRuntime) step(input func(*protocol.Replica)) {
	if r.runExclusively(input) {
		r.urgentSync.Notify()
	}
	r.transport.ShipDueDownstreams()
}

// stepAndSync is step for a caller that can wait for the disk, which saves waking runSyncer.
func (r *ReplicaRuntime) stepAndSync(input func(*protocol.Replica)) {
	mustSync := r.runExclusively(input)
	if r.transport.ShipDueDownstreams(); mustSync && r.host.syncStall.isSlow.Load() {
		r.urgentSync.Notify()
	} else if mustSync {
		r.syncLog(true)
	}
}

// runExclusively reports whether the caller has claimed the log's next sync.
func (r *ReplicaRuntime) runExclusively(input func(*protocol.Replica)) (mustSync bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	input(r.replica)
	if r.progress.Synced >= r.progress.Last || r.isSyncClaimed {
		return false
	}
	if r.isSyncClaimed = r.progress.IsVoter || r.progress.IsSyncAwaited; !r.isSyncClaimed {
		r.lazySync.Notify()
	}
	return r.isSyncClaimed
}

// syncLog is the group commit: each fsync covers whatever was appended during
// the previous one. A failure ends the process (D5).
func (r *ReplicaRuntime) syncLog(isClaimed bool) {
	startedAt := time.Now()
	if err := r.log.Sync(); err != nil {
		r.stop(fmt.Errorf("sync the log: %w", err))
	}
	r.host.syncStall.isSlow.Store(time.Since(startedAt) > maxInlineSyncDuration)
	r.step(func(replica *protocol.Replica) {
		r.isSyncClaimed = r.isSyncClaimed && !isClaimed
		replica.HandleSynced()
	})
}

func (r *ReplicaRuntime) runSyncer(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.urgentSync:
			r.syncLog(true)
		case <-r.lazySync:
			select {
			case <-time.After(lazySyncInterval):
				r.syncLog(false)
			case <-r.urgentSync:
				r.syncLog(true)
			}
		}
	}
}
