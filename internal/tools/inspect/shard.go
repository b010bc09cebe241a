package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// VisitExcluded calls visit once with each transaction that matches filter, that
// any node of a running shard holds, and that the shard's history excludes, in
// the order of their GTIDs. One that no node can decide has SourceUndecided. It then returns an error unless every node has
// answered and follows that history, and status has no RemovedOldVoters.
func VisitExcluded(ctx context.Context, nodes *nodeapi.Client, status adminapi.ShardStatus, filter Filter, visit func(Transaction) error) error {
	primary, _ := status.FindNode(status.Primary)
	frames, isExcluded := make(map[gtid.Position]frame.Frame), make(map[gtid.Position]bool)
	var gaps []error
	for _, id := range status.RemovedOldVoters {
		gaps = append(gaps, fmt.Errorf("node=%s was removed before it had returned from a forced failover; "+
			"run `cascade inspect` on its data directory if that is left, and then repeat with --skip-removed", id))
	}
	for _, node := range status.Nodes {
		err := checkRejoined(node, primary)
		if err == nil {
			// The second list only grows, and has the whole first one if the node runs an earlier build.
			undecidedErr := nodes.VisitUndecided(ctx, node.AdminAddress, func(f frame.Frame) { frames[f.Position()] = f })
			err = cmp.Or(nodes.VisitExcluded(ctx, node.AdminAddress, func(f frame.Frame) { frames[f.Position()], isExcluded[f.Position()] = f, true }), undecidedErr)
		}
		if err != nil {
			gaps = append(gaps, fmt.Errorf("node=%s: %w", node.ID, err))
		}
	}
	var assembler writeset.Assembler
	comparePositions := func(a, b gtid.Position) int { return cmp.Or(a.Compare(b.GTID), cmp.Compare(a.Hash, b.Hash)) }
	for _, position := range slices.SortedFunc(maps.Keys(frames), comparePositions) {
		source := SourceUndecided
		if isExcluded[position] {
			source = SourceExcluded
		}
		if f := frames[position]; f.Kind() == frame.KindTransactions {
			if err := visitTransactions(&assembler, f, source, filter, visit); err != nil {
				return err
			}
		}
	}
	if len(gaps) > 0 {
		return fmt.Errorf("the list may be incomplete:\n%w", errors.Join(gaps...))
	}
	return nil
}

// checkRejoined returns an error while node's own log may hold excluded transactions.
func checkRejoined(node, primary adminapi.NodeStatus) error {
	isCurrent := node.State == shard.StateStreaming || node.State == shard.StateLeading
	if !isCurrent || node.GTIDSet.Last().Epoch != primary.GTIDSet.Last().Epoch {
		return fmt.Errorf("state=%s, and not current with primary=%q", node.State, primary.ID)
	}
	return nil
}
