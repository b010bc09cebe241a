package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
)

const proposalTimeout = 10 * time.Second

// planVerification accepts a shard without a primary, because verifyShard waits for a failover to end.
func planVerification(_ *adminapi.Step, shard planner.Shard) error { return shard.CheckRecord() }

// checksumResult is one node's answer.
type checksumResult struct {
	id       string
	checksum nodeapi.Checksum
	err      error
}

// verifyShard commits a checksum frame and compares every node's state at it.
func (t *task) verifyShard(ctx context.Context) error {
	var shard planner.Shard
	var position gtid.GTID
	err := t.repeat(ctx, func(ctx context.Context, current planner.Shard) (string, error) {
		if shard = current; !shard.IsWritable() {
			return "", errNotWritable
		}
		ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
		defer cancel()
		var err error
		if position, err = t.nodes.ProposeChecksum(ctx, shard.Layout.Nodes[shard.Record.Primary].AdminAddress); jsonhttp.IsRefusal(err) {
			return "", err
		}
		return planner.DescribeRetry(err), nil
	})
	if err != nil {
		return err
	}
	results, err := t.collectChecksums(ctx, shard, position)
	if err != nil {
		return err
	}
	t.step.Verification, err = compareChecksums(shard, position, results)
	return err
}

// collectChecksums waits for each node, however long its scan takes, unless it is down.
func (t *task) collectChecksums(ctx context.Context, shard planner.Shard, position gtid.GTID) (map[string]checksumResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pending := maps.Clone(shard.Layout.Nodes)
	answers := make(chan checksumResult, len(pending))
	for id, node := range pending {
		go func() {
			checksum, err := t.nodes.GetChecksum(ctx, node.AdminAddress, position.Sequence)
			if err == nil && checksum.GTID != position {
				err = fmt.Errorf("the checksum is at gtid=%s, expected gtid=%s", checksum.GTID, position)
			}
			answers <- checksumResult{id, checksum, err}
		}()
	}
	results := make(map[string]checksumResult)
	record := func(result checksumResult) {
		if _, isPending := pending[result.id]; isPending {
			results[result.id] = result
			delete(pending, result.id)
		}
	}
	for len(pending) > 0 {
		t.setDetail(fmt.Sprintf("waiting for the checksums of %d nodes at %s", len(pending), position))
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case result := <-answers:
			record(result)
		case <-time.After(monitorInterval):
			for id, health := range t.observer.observe(ctx, fleet{shard.ID: shard.Shard}, monitorInterval)[0].Health {
				if health.Condition == planner.Down {
					record(checksumResult{id: id, err: errors.New("the node is down")})
				}
			}
		}
	}
	return results, nil
}

// compareChecksums returns an error unless every node matches the primary. A
// drained node need not answer.
func compareChecksums(shard planner.Shard, position gtid.GTID, results map[string]checksumResult) (*adminapi.Verification, error) {
	primary := results[shard.Record.Primary]
	if primary.err != nil {
		return nil, fmt.Errorf("get checksum of primary=%s at gtid=%s: %w", primary.id, position, primary.err)
	}
	report := &adminapi.Verification{
		GTID: position, Hash: primary.checksum.Hash, KeyCount: primary.checksum.KeyCount,
		Divergent: make(map[string]string), Unverified: make(map[string]string),
	}
	var missing []string
	var damaged nodeapi.Checksum
	for _, node := range shard.Layout.ListNodes() {
		switch result := results[node.ID]; {
		case result.err != nil:
			if report.Unverified[node.ID] = fmt.Sprintf("%.120s", result.err); !node.Drained {
				missing = append(missing, node.ID)
			}
		case result.checksum.Hash != primary.checksum.Hash || result.checksum.KeyCount != primary.checksum.KeyCount:
			report.Divergent[node.ID] = fmt.Sprintf("hash=%s key_count=%d", result.checksum.Hash, result.checksum.KeyCount)
		default:
			if report.Matching = append(report.Matching, node.ID); result.checksum.DamagedCount > 0 {
				damaged = result.checksum // A primary of an earlier release does not look for damage.
			}
		}
	}
	switch {
	case len(report.Divergent) > 0:
		return report, fmt.Errorf("nodes=%v differ from primary=%s at gtid=%s", slices.Sorted(maps.Keys(report.Divergent)), primary.id, position)
	case damaged.DamagedCount > 0:
		report.Damaged = damaged.Damaged
		return report, fmt.Errorf("damaged_collection_count=%d on every replica; rewrite each as docs/runbook.md describes", damaged.DamagedCount)
	case len(missing) > 0:
		return report, fmt.Errorf("nodes=%v gave no checksum at gtid=%s; the others match", missing, position)
	}
	return report, nil
}

func describeVerified(steps []adminapi.Step) string {
	nodeCount := 0
	for _, step := range steps {
		nodeCount += len(step.Verification.Matching)
	}
	return fmt.Sprintf("all %d replicas match their primary", nodeCount)
}
