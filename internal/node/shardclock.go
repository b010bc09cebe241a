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

func (h *Host) serveClock(*http.Request) (shardclock.Reading, error) {
	return h.shardClock.Share(), nil
}

// synchronizeShardClock compares a voter's clocks with the other voters'. Every node
// saves its clocks for its next start, since a forced failover can make it a voter.
func (h *Host) synchronizeShardClock(ctx context.Context) {
	client := h.newMemberClient()
	for interval := shardclock.MinExchangeInterval; wakeup.Sleep(ctx, interval); {
		own, isMember := h.getMembers()[h.NodeID]
		if !isMember {
			continue
		}
		isVoter := own.Role == shard.RoleVoter
		if isVoter || !h.shardClock.IsStarted() {
			h.exchangeClocks(ctx, h.listClockVoters(), client.ReadClock, isVoter)
		}
		interval = h.shardClock.ComputeExchangeInterval(interval, isVoter)
		if h.shardClock.IsStarted() && (!isVoter || !h.shardClock.Now().Earliest.IsZero()) {
			if err := h.directory.WriteMetadata(datadir.ClockFile, h.shardClock.Read()); err != nil {
				h.Logger.Warn("cannot save the steady clock", "error", err)
			}
		}
	}
}

// exchangeClocks reads the clocks of the other voters, and gives them to this node's.
func (h *Host) exchangeClocks(ctx context.Context, voters []topology.NodeSpec, readClock func(context.Context, string) (shardclock.Reading, error), isVoter bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt := time.Now()
	var answerCount atomic.Int64
	samples := queryMembers(ctx, voters, func(ctx context.Context, voter topology.NodeSpec) shardclock.Sample {
		reading, _ := readClock(ctx, voter.AdminAddress)
		if !reading.Steady.IsZero() && h.shardClock.MayEndExchange(int(answerCount.Add(1)), len(voters)) {
			cancel()
		}
		return shardclock.Sample{Reading: reading, ReceivedAt: time.Now()}
	})
	h.shardClock.EndExchange(startedAt, samples, isVoter)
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

// awaitShardClock starts the steady clock of a primary that has found no other to follow.
func (r *ReplicaRuntime) awaitShardClock(ctx context.Context) error {
	for !r.host.shardClock.IsStarted() && wakeup.Sleep(ctx, shardclock.MinExchangeInterval) {
		if r.executor.IsServing() {
			r.host.startShardClock(r.engine, true)
		}
	}
	return nil
}
