package metadata

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/cascade/internal/base/wakeup"
)

const (
	// A quiet watch asks its member for a sign of progress at an interval, and
	// moves on if probeTimeout passes without one. The interval grows with the
	// fleet, so that the probes' total rate does not.
	minProbeInterval      = time.Second
	probeIntervalPerShard = 125 * time.Millisecond
	probeTimeout          = 2 * time.Second
)

// update is a set of changes below a watched prefix, at one or more whole revisions.
type update struct {
	header *etcdserverpb.ResponseHeader
	// isComplete is true if entries holds every key, and replaces earlier updates.
	isComplete bool
	// entries has a nil Value for a deleted key.
	entries []*mvccpb.KeyValue
}

// watcher follows one prefix across members and across a rebuild of the store.
type watcher struct {
	store  *Store
	prefix string
	apply  func(update) error
	// revision is the revision that apply has seen, or 0 to read every key again.
	revision int64
	// connectedRevision is the store's revision at the last synchronize.
	connectedRevision int64
	// cluster is the cluster record as of the last complete read.
	cluster []byte
	// keyRevisions maps each key that apply has seen to the revision of its last change.
	keyRevisions map[string]int64
}

// watch calls apply with the keys below prefix and then with each change, in
// order, until ctx ends.
func (s *Store) watch(ctx context.Context, prefix string, apply func(update) error) {
	w := watcher{store: s, prefix: prefix, apply: apply, keyRevisions: make(map[string]int64)}
	for failureCount := 0; ; failureCount++ {
		err := w.synchronize(ctx)
		s.watchErrors.Store(prefix, err)
		if err == nil {
			failureCount = 0
			s.watchStarts.Store(prefix, w.connectedRevision)
			err = w.follow(ctx)
			s.watchStarts.Delete(prefix)
		}
		if !wakeup.Sleep(ctx, getRetryDelay(failureCount)) {
			return
		}
		if failureCount == 0 {
			s.logger.Info("store watch interrupted; retrying", "prefix", prefix, "error", err)
		}
	}
}

// IsRefused reports whether the store denies a watch to this process's identity.
func (s *Store) IsRefused() bool {
	for _, value := range s.watchErrors.Range {
		if err, isError := value.(error); isError && status.Code(err) == codes.PermissionDenied {
			return true
		}
	}
	return false
}

// GetWatchError returns why a watch could not resume on any member, or nil if all have.
func (s *Store) GetWatchError() error {
	for _, value := range s.watchErrors.Range {
		if err, isError := value.(error); isError {
			return err
		}
	}
	return nil
}

// synchronize finds a member that answers, and reads every key unless the
// watch can resume. Resuming matters: when a member dies, a third of the fleet
// reconnects while failovers need the store.
func (w *watcher) synchronize(ctx context.Context) error {
	readCluster := clientv3.OpGet(w.store.prefix + clusterKey)
	if w.revision != 0 {
		response, err := w.store.run(ctx, readCluster, clientv3.OpGet(w.prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()))
		if err != nil {
			return err
		}
		if w.cluster != nil && response.Header.Revision >= w.revision && bytes.Equal(getEntry(response, 0).GetValue(), w.cluster) &&
			w.canResume(response.Responses[1].GetResponseRange().Kvs) {
			w.connectedRevision = response.Header.Revision
			return nil
		}
	}
	response, err := w.store.run(ctx, readCluster, clientv3.OpGet(w.prefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	w.cluster, w.connectedRevision = getEntry(response, 0).GetValue(), response.Header.Revision
	return w.deliver(update{response.Header, true, response.Responses[1].GetResponseRange().Kvs}, response.Header.Revision)
}

// canResume reports whether the changes after w.revision lead from what apply has seen to entries.
// They do not on a restored copy of the store, even if its revision has passed w.revision again.
func (w *watcher) canResume(entries []*mvccpb.KeyValue) bool {
	knownCount := 0
	for _, entry := range entries {
		revision, isKnown := w.keyRevisions[string(entry.Key)]
		if entry.ModRevision <= w.revision && entry.ModRevision != revision {
			return false
		}
		if isKnown {
			knownCount++
		}
	}
	return knownCount == len(w.keyRevisions)
}

func (w *watcher) deliver(changes update, revision int64) error {
	w.revision = 0
	if err := w.apply(changes); err != nil {
		return err
	}
	w.revision = revision
	if changes.isComplete {
		clear(w.keyRevisions)
	}
	for _, entry := range changes.entries {
		if entry.CreateRevision == 0 { // The key was deleted.
			delete(w.keyRevisions, string(entry.Key))
		} else {
			w.keyRevisions[string(entry.Key)] = entry.ModRevision
		}
	}
	return nil
}

// follow streams changes from the preferred member until it fails, loses its
// leader or falls silent.
func (w *watcher) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	defer cancel(nil)
	members := w.store.members.Load()
	member := members.connections[members.preferred.Load()]
	silence := time.AfterFunc(w.getProbeInterval()+probeTimeout, func() {
		cancel(fmt.Errorf("member=%s did not answer within timeout=%v", member.Target(), probeTimeout))
	})
	defer silence.Stop()

	stream, err := etcdserverpb.NewWatchClient(member).Watch(ctx)
	if err != nil {
		return err
	}
	go w.sendRequests(ctx, stream, w.revision+1)
	for {
		response, err := stream.Recv()
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		silence.Reset(w.getProbeInterval() + probeTimeout)
		if err := w.handleResponse(response); err != nil {
			return err
		}
	}
}

func (w *watcher) getProbeInterval() time.Duration {
	return max(minProbeInterval, time.Duration(w.store.shardCount.Load())*probeIntervalPerShard)
}

// sendRequests creates the watch and then probes it. The receiver reports errors.
func (w *watcher) sendRequests(ctx context.Context, stream etcdserverpb.Watch_WatchClient, startRevision int64) {
	request := &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{
			Key: []byte(w.prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(w.prefix)), StartRevision: startRevision,
		},
	}}
	for stream.Send(request) == nil && wakeup.Sleep(ctx, w.getProbeInterval()) {
		request = &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{
			ProgressRequest: &etcdserverpb.WatchProgressRequest{},
		}}
	}
}

func (w *watcher) handleResponse(response *etcdserverpb.WatchResponse) error {
	switch {
	case response.Canceled || response.CompactRevision != 0:
		w.revision = 0
		return fmt.Errorf("watch canceled: reason=%q compact_revision=%d", response.CancelReason, response.CompactRevision)
	case response.Created:
		return nil
	case len(response.Events) == 0:
		w.revision = max(w.revision, response.Header.Revision)
		return nil
	}
	changes := update{header: response.Header}
	for _, event := range response.Events {
		changes.entries = append(changes.entries, event.Kv)
	}
	return w.deliver(changes, changes.entries[len(changes.entries)-1].ModRevision)
}
