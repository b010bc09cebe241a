package simulator

import (
	"cmp"
	"slices"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/serving/command"
)

func (c *cluster) recordClockOffset(n *node) {
	c.minClockOffset, c.maxClockOffset = min(c.minClockOffset, n.clockOffset), max(c.maxClockOffset, n.clockOffset)
	if c.payers.holders != nil && n.clockOffset.Abs() > maxRightClockOffset {
		c.payers.holders.wrongClocks[n] = true
	}
}

// hasOrderedFrameTimes reports whether the conditions hold under which docs/backup.md promises that a cut by time is consistent.
func (c *cluster) hasOrderedFrameTimes() bool {
	return c.maxClockOffset-c.minClockOffset < shardclock.MaxHybridLead
}

// timeRange holds the frame times from first to last, both included.
type timeRange struct{ first, last time.Time }

// isUnordered reports whether an epoch has started before frameTime, on a log whose last frame it could not read and is later.
func (c *cluster) isUnordered(frameTime time.Time) bool {
	return slices.ContainsFunc(c.unorderedTimes, func(r timeRange) bool { return !frameTime.Before(r.first) && !frameTime.After(r.last) })
}

// findLatestFrameTime returns the highest time of the frames up to position.
func (s *simulation) findLatestFrameTime(position gtid.Position) (latest time.Time) {
	for ; position.Sequence > 0; position = s.checker.previous[position] {
		if f := s.clusterShard.frames[position].Frame; f != nil && f.Time().After(latest) {
			latest = f.Time()
		}
	}
	return latest
}

// checkFrameTimes checks that the frames up to any time are a prefix of their shard's history.
func (l *ledger) checkFrameTimes() {
	if !l.hasOrderedFrameTimes() {
		return
	}
	for shardIndex, s := range l.shards {
		var previous time.Time
		for _, position := range s.checker.history {
			f := s.clusterShard.frames[position].Frame
			if f == nil {
				continue
			}
			if f.Time().Before(previous) && !l.isUnordered(f.Time()) {
				l.failf("time-cut", "frame=%s of shard=%d is %s older than its predecessor", position, shardIndex, previous.Sub(f.Time()))
			}
			previous = f.Time()
		}
	}
}

// checkCuts checks the state of the cluster at each instant, and each that a restore to a time would give.
func (l *ledger) checkCuts() {
	if slices.Contains(l.hasLostWrites, true) {
		return
	}
	l.checkCutsBy("conservation", func(s *simulation, f frame.Frame) time.Duration { return s.findCommitTime(f.Position()) })
	if l.hasOrderedFrameTimes() {
		l.checkCutsBy("time-cut", func(_ *simulation, f frame.Frame) time.Duration { return f.Time().Sub(startTime) })
	}
}

// checkCutsBy checks, for each time, the cut in which every shard ends before its first later frame.
func (l *ledger) checkCutsBy(check string, getTime func(*simulation, frame.Frame) time.Duration) {
	type step struct {
		shardIndex int
		position   gtid.Position
		time       time.Duration
	}
	var steps []step
	reachedAt := map[gtid.Position]time.Duration{}
	for shardIndex, s := range l.shards {
		reached, first := -time.Hour, len(steps)
		for _, position := range s.checker.history {
			f := s.clusterShard.frames[position].Frame
			if f == nil || !s.hasSlots() {
				continue
			}
			// A child joins the cuts with the last frame that it inherits.
			if sourceTime, isShared := reachedAt[position]; !s.isInherited(position) {
				reached = max(reached, getTime(s, f))
			} else if steps = steps[:first]; isShared {
				reached = sourceTime
			}
			steps, reachedAt[position] = append(steps, step{shardIndex, position, reached}), reached
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.time, b.time) })
	cut := make([]shardState, len(l.shards))
	for index, next := range steps {
		if cut[next.shardIndex] = l.readShardState(next.shardIndex, next.position); index+1 == len(steps) || steps[index+1].time > next.time {
			if check == "time-cut" && l.isUnordered(startTime.Add(next.time)) {
				l.statistics["unordered_cut"]++
				continue
			}
			l.checkCut(check, cut)
			l.statistics["checked_cut"]++
		}
	}
}

// shardState is a shard's part of a cut.
type shardState struct {
	position gtid.Position
	channels channel.State
	// surpluses holds each account's balance, less its opening balance. It is nil for a shard that is not in the cut.
	surpluses map[*account]uint64
}

func (l *ledger) readLastCut() (cut []shardState) {
	for shardIndex, s := range l.shards {
		if cut = append(cut, shardState{}); s.hasSlots() {
			cut[shardIndex] = l.readShardState(shardIndex, s.checker.getLastCommitted())
		}
	}
	return cut
}

func (s *simulation) readChannelsAt(position gtid.Position) channel.State {
	channels, err := command.ReadChannels(s.findDatabase(position), s.clusterShard.shardIndex)
	if err != nil {
		panic(err)
	}
	return channels
}

func (l *ledger) readShardState(shardIndex int, position gtid.Position) shardState {
	contents := l.shards[shardIndex].findDatabase(position)
	state := shardState{position: position, channels: l.shards[shardIndex].readChannelsAt(position), surpluses: map[*account]uint64{}}
	for _, a := range l.payers.accounts {
		if stored, exists := contents.keys.Get(a.key); exists {
			value, _, _ := decodeBalance([]byte(stored.value)) // readBalance has checked it.
			if state.surpluses[a] = uint64(value); l.balances[a][0].value == a.openingBalance {
				state.surpluses[a] -= uint64(a.openingBalance)
			}
		}
	}
	return state
}

// checkCut checks that the ends of each channel agree, and that they account for exactly the money that no balance has.
func (l *ledger) checkCut(check string, cut []shardState) {
	var excess uint64
	for _, a := range l.payers.accounts {
		var surplus uint64
		for _, owner := range l.listOwners(a.key) {
			if cut[owner].surpluses != nil {
				surplus = cut[owner].surpluses[a]
			}
		}
		excess += surplus
	}
	for source, state := range cut {
		excess += state.channels.HeldTotal
		for destination := range cut {
			id := channel.ID{Source: source, Destination: destination}
			outbound, inbound := state.channels.FindOutbound(id), cut[destination].channels.FindInbound(id)
			excess += outbound.Sent.Total - outbound.RefundedTotal - inbound.CreditedTotal
			if applied := inbound.Applied.Number; applied > outbound.Sent.Number || applied < outbound.Settled.Number {
				l.failf(check, "channel=%s has sent=%d and settled=%d at %s, but applied=%d at %s",
					id, outbound.Sent.Number, outbound.Settled.Number, state.position, applied, cut[destination].position)
			}
		}
	}
	if excess != 0 {
		l.failf(check, "the balances and channels have excess=%d at cut=%+v", int64(excess), cut)
	}
}
