package planner

import "example.com/cascade/internal/model/topology"

// PlanWithdrawalMoves returns the switchovers away from primaries that a replacement has drained, and cannot remove before that.
func (v SpareView) PlanWithdrawalMoves() (moves []PrimaryMove) {
	load := countShardPrimaries(v.Shards)
	for _, s := range v.Shards {
		if !s.getPrimary().Drained || !s.isDrainedByReplacement(s.Record.Primary) || v.describeSuspension(s) != "" {
			continue
		}
		if successor, err := s.chooseSuccessor(func(topology.NodeSpec) bool { return false }, load.getCost); err == nil {
			moves = append(moves, PrimaryMove{s, s.Layout.Nodes[successor], "the replacement that drained the primary waits for it to leave"})
		}
	}
	return moves
}
