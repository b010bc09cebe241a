package node

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/topology"
)

// The interval between exchanges of clock readings doubles within these bounds after a start.
// A voter that has not heard a majority yet asks at least every clockStartInterval.
const (
	minClockSyncInterval = 20 * time.Millisecond
	clockStartInterval   = 100 * time.Millisecond
	maxClockSyncInterval = 5 * time.Second
)

// loadShardClock resumes the saved steady clock. Without one, the wall clock alone
// may not start it, since a clock that is ahead would age the stored records.
func (h *Host) loadShardClock() *shardclock.Clock {
	var saved shardclock.Reading
	if err := h.directory.ReadMetadata(datadir.ClockFile, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.Logger.Warn("cannot read the steady clock; taking the time from the stored records or the voters", "error", err)
	}
	if saved.Steady.IsZero() {
		return shardclock.NewUnstarted(time.Now)
	}
	return shardclock.New(time.Now, saved.Steady)
}

// startShardClock starts the steady clock, unless it runs, at the last time that engine's records
// show the shard to have reached. If they show none, only a primary knows that there is nothing to age.
func (h *Host) startShardClock(engine *storage.Engine, isPrimary bool) {
	if h.shardClock.IsStarted() {
		return
	}
	recordTime, err := engine.FindLastRecordTime()
	if err != nil {
		h.Logger.Warn("cannot start the steady clock", "error", err)
		return
	}
	times := []time.Time{recordTime}
	if newest := engine.NewestKeyTime(); newest > 0 {
		times = append(times, time.UnixMilli(int64(newest)))
	}
	if horizon := engine.TimeHorizon(); horizon > 0 {
		times = append(times, time.UnixMilli(int64(horizon)).Add(time.Duration(h.Cluster.Settings.PaymentRetention)))
	}
	if reached := slices.MaxFunc(times, time.Time.Compare); !reached.IsZero() {
		h.shardClock.Start(reached)
	} else if isPrimary {
		h.shardClock.Start()
	}
}

// serveClock shows no steady clock until that has started.
func (h *Host) serveClock(*http.Request) (shardclock.Reading, error) {
	if !h.shardClock.IsStarted() {
		return shardclock.Reading{Wall: h.shardClock.Read().Wall}, nil
	}
	return h.shardClock.Read(), nil
}

// synchronizeShardClock compares a voter's clocks with the other voters'. Every node
// saves its clocks for its next start, since a forced failover can make it a voter.
func (h *Host) synchronizeShardClock(ctx context.Context) {
	client := h.newMemberClient()
	delays := wakeup.NewBackoff(minClockSyncInterval, maxClockSyncInterval)
	for interval := delays.NextBackOff(); wakeup.Sleep(ctx, interval); {
		own, isMember := h.getMembers()[h.NodeID]
		if !isMember {
			continue
		}
		interval = delays.NextBackOff()
		isVoter := own.Role == shard.RoleVoter
		if isVoter || !h.shardClock.IsStarted() {
			h.applyClockReadings(h.queryClocks(ctx, h.listClockVoters(), client.ReadClock), isVoter)
		}
		if isVoter && h.shardClock.Now().Earliest.IsZero() && interval > clockStartInterval {
			delays = wakeup.NewBackoff(clockStartInterval, maxClockSyncInterval)
			interval = delays.NextBackOff()
		} else if h.shardClock.IsStarted() {
			if err := h.directory.WriteMetadata(datadir.ClockFile, h.shardClock.Read()); err != nil {
				h.Logger.Warn("cannot save the steady clock", "error", err)
			}
		}
	}
}

// queryClocks returns one reading for each of voters, which is zero for a silent one. A running clock that has not been
// synchronized waits only for a majority, because a primary places no hold until then.
func (h *Host) queryClocks(ctx context.Context, voters []topology.NodeSpec, readClock func(context.Context, string) (shardclock.Reading, error)) []shardclock.Reading {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isUrgent := h.shardClock.IsStarted() && h.shardClock.Now().Earliest.IsZero()
	var answerCount atomic.Int64
	return queryMembers(ctx, voters, func(ctx context.Context, voter topology.NodeSpec) shardclock.Reading {
		reading, _ := readClock(ctx, voter.AdminAddress)
		if isUrgent && !reading.Steady.IsZero() && 2*(answerCount.Add(1)+1) > int64(len(voters)+1) {
			cancel()
		}
		return reading
	})
}

// listClockVoters returns the other voters, or until its fork those of the shard that this one follows. The inherited
// deadlines and horizons are on that shard's steady clock, which its records alone may put far back.
func (h *Host) listClockVoters() []topology.NodeSpec {
	members := h.listOtherMembers()
	if r, source := h.runtime.Load(), h.listSourceNodes(); len(source) > 0 && (r == nil || r.getProgress().Ownership == nil) {
		members = slices.Clone(source)
	}
	return slices.DeleteFunc(members, func(member topology.NodeSpec) bool { return member.Role != shard.RoleVoter })
}

// applyClockReadings takes one reading, which may be zero, for each other voter.
func (h *Host) applyClockReadings(readings []shardclock.Reading, isVoter bool) {
	voterCount := len(readings) + 1
	var wallTimes []time.Time
	for _, reading := range readings {
		if !reading.Wall.IsZero() {
			wallTimes = append(wallTimes, reading.Wall)
		}
	}
	h.shardClock.CompareWallClocks(wallTimes, voterCount)
	readings = slices.DeleteFunc(readings, func(r shardclock.Reading) bool { return r.Steady.IsZero() })
	if len(readings) > 0 {
		h.shardClock.Start(slices.MinFunc(readings, func(a, b shardclock.Reading) int { return a.Steady.Compare(b.Steady) }).Steady)
	}
	if isVoter {
		h.shardClock.Synchronize(readings, voterCount)
	}
}

// awaitShardClock starts the steady clock of a primary that has found no other to follow.
func (r *ReplicaRuntime) awaitShardClock(ctx context.Context) error {
	for !r.host.shardClock.IsStarted() && wakeup.Sleep(ctx, minClockSyncInterval) {
		if r.executor.IsServing() {
			r.host.startShardClock(r.engine, true)
		}
	}
	return nil
}
