package node

import (
	"context"
	"sort"
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
)

// forkQueryTimeout bounds each request of saveSummarizedFork.
const forkQueryTimeout = 4 * time.Second

// saveSummarizedFork saves the suffix of kept that a later epoch has replaced, if a summary in the GTID sets
// hides where it starts (F6). Only a hash can show that, and staged starts too late, so it bisects with the donors' logs.
// The discard is final, because this node will have no log to compare it with. Frames that no donor can compare are left out.
func (n *node) saveSummarizedFork(ctx context.Context, kept, staged *wal.Log) error {
	history := staged.History()
	low, high := max(history.CommonPrefix(kept.History()), kept.Base()), history.MaxCommonPrefix(kept.History())
	if low >= high {
		return nil
	}
	search, httpClient := hashSearch{log: kept, low: low, high: high}, n.newRefillClient()
	for _, url := range n.listAdminURLs(n.listDonors()) {
		if search.low >= search.high {
			break
		}
		search.narrow(ctx, snapshot.Client{HTTPClient: httpClient, URL: url, ClusterID: n.Cluster.ID, Shard: n.spec.Shard}, staged.Last())
	}
	if search.low < search.high && ctx.Err() == nil {
		n.Logger.Warn("no donor can compare these frames with the history, so no discard records those that were replaced",
			"after_sequence", search.low, "last_sequence", search.high)
	}
	if search.high == high {
		return nil
	}
	return kept.SaveFinalDiscard(search.high)
}

// hashSearch finds a fork in log. The history has the frames that end up to low, and none that ends after high.
type hashSearch struct {
	log       *wal.Log
	low, high gtid.Sequence
}

// narrow moves the bounds by what donor proves, if its history holds end.
func (s *hashSearch) narrow(ctx context.Context, donor snapshot.Client, end gtid.Position) {
	contains := func(position gtid.Position) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, forkQueryTimeout)
		defer cancel()
		return donor.Contains(ctx, position)
	}
	if isSameHistory, _ := contains(end); !isSameHistory { // Another donor may answer.
		return
	}
	isSilent := false
	isExcluded := func(sequence gtid.Sequence) bool {
		position, err := s.log.FindPosition(sequence)
		if err != nil || isSilent {
			return false
		}
		isContained, err := contains(position)
		switch {
		case err != nil:
			isSilent = !snapshot.IsDiscontinuity(err)
		case isContained:
			s.low = sequence
		default:
			s.high = sequence - 1
		}
		return err == nil && !isContained
	}
	if first := s.low + 1; isExcluded(s.high) {
		sort.Search(int(s.high-s.low), func(index int) bool { return isExcluded(first + gtid.Sequence(index)) })
	}
}
