package simulator

import (
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// branch is a committed history, which only a primary's commit may extend.
type branch struct {
	// acknowledgements lists each reply that has shown a later frame than all before it, under max_region_lag.
	acknowledgements []acknowledgement
	// firstEpoch is that of the recovery that started the branch.
	firstEpoch gtid.Epoch
	// history holds the end of each committed frame at the index of its
	// sequence, and the zero Position at sequences inside a frame.
	history []gtid.Position
	// commitTimes holds the time at which each sequence joined history.
	commitTimes []time.Duration
	// configuration is the one by which the primary of commitEpoch committed last.
	configuration durability.Configuration
	commitEpoch   gtid.Epoch
	// newestElected owns the highest epoch that the voters have elected.
	newestElected *epochOwner
	// acknowledged is the highest sequence that any reply has shown.
	acknowledged gtid.Sequence
	// replaced holds, among several stores, the branches that the recovery's store or survivors knew.
	replaced []*branch
	// revokedAt, unless 0, is the time after which no new request may get a reply.
	revokedAt time.Duration
}

func (b *branch) getLastCommitted() gtid.Position { return b.history[len(b.history)-1] }

func (b *branch) contains(position gtid.Position) bool {
	return int(position.Sequence) < len(b.history) && b.history[position.Sequence] == position
}

// findBranch returns the branch that a primary of epoch extends.
func (c *checker) findBranch(epoch gtid.Epoch) *branch {
	index := len(c.branches) - 1
	for c.branches[index].firstEpoch > epoch {
		index--
	}
	return c.branches[index]
}

// recordRecovery takes a recovery to epoch, and what it tells the operator. The later primaries must
// have each committed frame that a survivor holds, and each that the operator is told is kept (S3).
// Unless the operator has given a confirmation, which may be false, the replaced voters must answer no later request (S5).
func (c *checker) recordRecovery(epoch gtid.Epoch, survivorEnds []gtid.Position, report adminapi.Recovery, description []string, hasConfirmation bool) {
	if slices.Contains(description, "no acknowledged write is lost") {
		c.statistics["lossless_recovery"]++
		c.cancelRecoveriesAfter(epoch, false)
		return
	}
	if !hasConfirmation || slices.ContainsFunc(description, func(line string) bool { return strings.HasSuffix(line, "the other voters cannot elect another") }) {
		c.statistics["revoking_recovery"]++
		c.revokedAt = c.now
	}
	var kept gtid.Sequence
	for _, position := range survivorEnds {
		for !c.contains(position) || c.wasLost(position) {
			position = c.previous[position]
		}
		kept = max(kept, position.Sequence)
	}
	if !report.CurrentAt.IsZero() {
		currentAt := report.CurrentAt.Sub(startTime) - c.findNode(report.Source).clockOffset
		currentAt -= (c.now - currentAt) / 1000 // The fault model allows clocks this error.
		for int(kept)+1 < len(c.commitTimes) && c.commitTimes[kept+1] < currentAt {
			kept++
		}
	}
	c.statistics["lossy_recovery"]++
	c.tracef("checker", "epoch=%d must keep frame=%s of the history up to %s", epoch, c.history[kept], c.getLastCommitted())
	c.branch = &branch{
		firstEpoch: epoch, configuration: c.configuration,
		history: slices.Clone(c.history[:kept+1]), commitTimes: slices.Clone(c.commitTimes[:min(int(kept)+1, len(c.commitTimes))]),
	}
	c.branches = append(c.branches, c.branch)
}

// wasLost reports whether a primary of a later epoch, on any branch, has lacked the frame at position.
func (c *checker) wasLost(position gtid.Position) bool {
	return slices.ContainsFunc(c.branches, func(b *branch) bool {
		return b.newestElected != nil && b.newestElected.start.Epoch > position.Epoch && c.findAncestor(b.newestElected.start, position.Sequence) != position
	})
}

// recordRebuild takes a rebuild of the store from the primary of epoch.
func (c *checker) recordRebuild(epoch gtid.Epoch) {
	c.statistics["store_rebuild"]++
	c.cancelRecoveriesAfter(epoch, true)
}

// cancelRecoveriesAfter continues the branch of epoch. Each later recovery must have committed nothing,
// or with allowsDiskFault nothing that a disk still shows.
func (c *checker) cancelRecoveriesAfter(epoch gtid.Epoch, allowsDiskFault bool) {
	for ; c.firstEpoch > epoch; c.branch = c.branches[len(c.branches)-1] {
		if c.commitEpoch != 0 && (!allowsDiskFault || !c.findNode(c.configuration.Primary).hasDiskFault) {
			c.failf("S3", "the store is recovered with epoch=%d, which epoch=%d has replaced", epoch, c.commitEpoch)
		}
		c.branches = c.branches[:len(c.branches)-1]
	}
}

// checkReadableBranch checks that a node in the clients' routes serves no frame that a recovery has lost (P3).
func (c *checker) checkReadableBranch(p *process, progress *shard.Progress) {
	applied := p.storage.applied.Position()
	if progress.Readable && c.commitEpoch != 0 && !c.contains(applied) && c.controller.isRouted(p.id) && !p.isClone {
		c.failf("P3", "node=%s is in the routes, and serves lost frame=%s", p.id, applied)
	}
}

func (c *checker) recordSyncedFrames(p *process, synced gtid.Sequence) {
	if synced == p.progress.Synced {
		return
	}
	for position := c.findAncestor(p.log.Last(), synced); position.Sequence > p.log.Base() && !p.syncedFrames[position]; position = c.previous[position] {
		p.syncedFrames[position] = true
	}
}

// checkExcludedFrames does what `cascade inspect --shard` does with the nodes of a converged shard. The list must have
// no frame of the history. Unless it comes with an error, it must have each lost write that an intact disk has held.
func (c *checker) checkExcludedFrames(nodes []*node) {
	isListed, isComplete := map[gtid.Position]bool{}, true
	for _, n := range nodes {
		visit := func(f frame.Frame, isUndecided bool) error {
			if isListed[f.Position()] = isListed[f.Position()] || !isUndecided; !isUndecided && c.contains(f.Position()) && f.Kind() == frame.KindTransactions {
				c.failf("F6", "node=%s lists committed frame=%s as excluded", n.id, f.Position())
			}
			return nil
		}
		isComplete = audit.VisitExcluded(n.getLayout(), audit.NewHistory(n.process.log, nil), visit) == nil && isComplete
	}
	if !isComplete {
		c.statistics["incomplete_audit"]++
		return
	}
	for _, b := range c.branches {
		for _, position := range b.history {
			switch holder := slices.IndexFunc(nodes, func(n *node) bool { return n.syncedFrames[position] && !n.hasDiskFault }); {
			case c.contains(position) || c.configurations[position] != "":
			case isListed[position]:
				c.statistics["listed_lost_write"]++
			case holder >= 0:
				c.failf("F6", "no node lists lost frame=%s, which node=%s has held", position, nodes[holder].id)
			}
		}
	}
}
