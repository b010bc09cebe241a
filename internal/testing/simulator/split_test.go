package simulator

import "testing"

func TestSplitSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunSplits, "split_done", "split_canceled", "started_split_of_child", "lossy_recovery", "checked_pause",
		"snapshot_of_source", "reply_moved", "duplicate_across_fork", "checked_increment")
}

func TestForkLossSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunForkLosses, "committed_fork", "imposed_fork", "shared_frames_of_source", "shared_frames_of_child", "forced_child_without_fork")
}

func TestSplitSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	requireExactReplays(t, addBubble(t, RunSplits), (*scenarioSeedCount+2)/3)
}
