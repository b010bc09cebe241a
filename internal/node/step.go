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

// step calls input with exclusive access to the replica, unless the instance has
// stopped. It then ships what that has appended, and has runSyncer sync it.
func (i *instance) step(input func(*protocol.Replica)) {
	if i.runExclusively(input) {
		i.urgentSync.Notify()
	}
	i.transport.ShipDueDownstreams()
}

// stepAndSync is step for a caller that can wait for the disk, which saves waking runSyncer.
func (i *instance) stepAndSync(input func(*protocol.Replica)) {
	mustSync := i.runExclusively(input)
	if i.transport.ShipDueDownstreams(); mustSync && i.syncStall.isSlow.Load() {
		i.urgentSync.Notify()
	} else if mustSync {
		i.syncLog(true)
	}
}

// runExclusively reports whether the caller has claimed the log's next sync.
func (i *instance) runExclusively(input func(*protocol.Replica)) (mustSync bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.ctx.Err() != nil {
		return false
	}
	input(i.replica)
	if i.progress.Synced >= i.progress.Last || i.isSyncClaimed {
		return false
	}
	if i.isSyncClaimed = i.progress.IsVoter; !i.isSyncClaimed {
		i.lazySync.Notify()
	}
	return i.isSyncClaimed
}

// syncLog is the group commit: each fsync covers whatever was appended during
// the previous one. A failure ends the process (D5).
func (i *instance) syncLog(isClaimed bool) {
	startedAt := time.Now()
	if err := i.log.Sync(); err != nil {
		i.stop(fmt.Errorf("sync the log: %w", err))
	}
	i.syncStall.isSlow.Store(time.Since(startedAt) > maxInlineSyncDuration)
	i.step(func(replica *protocol.Replica) {
		i.isSyncClaimed = i.isSyncClaimed && !isClaimed
		replica.HandleSynced()
	})
}

func (i *instance) runSyncer(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-i.urgentSync:
			i.syncLog(true)
		case <-i.lazySync:
			select {
			case <-time.After(lazySyncInterval):
				i.syncLog(false)
			case <-i.urgentSync:
				i.syncLog(true)
			}
		}
	}
}
