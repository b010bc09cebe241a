package node

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
)

// The interval between exchanges of clock readings doubles within these bounds
// after a start, so that a new shard knows the time before its first payment.
const (
	minClockSyncInterval = 20 * time.Millisecond
	maxClockSyncInterval = 5 * time.Second
)

func (n *node) loadShardClock() *shardclock.Clock {
	var saved shardclock.Reading
	if err := n.directory.ReadMetadata(datadir.ClockFile, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("cannot read the steady clock; taking the time from the other voters", "error", err)
	}
	return shardclock.New(time.Now, saved.Steady)
}

func (n *node) serveClock(*http.Request) (shardclock.Reading, error) { return n.shardClock.Read(), nil }

// synchronizeShardClock compares a voter's clocks with the other voters', and saves them for its next start.
func (n *node) synchronizeShardClock(ctx context.Context) {
	client := n.newMemberClient()
	for interval := minClockSyncInterval; wakeup.Sleep(ctx, interval); {
		own, isMember := n.getMembers()[n.NodeID]
		if isMember {
			interval = min(2*interval, maxClockSyncInterval)
		}
		if own.Role != shard.RoleVoter {
			continue
		}
		readings := queryOtherVoters(ctx, n, func(ctx context.Context, voter metadata.NodeSpec) shardclock.Reading {
			reading, _ := client.ReadClock(ctx, voter.AdminAddress) // A silent voter has a zero reading.
			return reading
		})
		voterCount := len(readings) + 1
		n.shardClock.Synchronize(slices.DeleteFunc(readings, func(r shardclock.Reading) bool { return r.Steady.IsZero() }), voterCount)
		if err := n.directory.WriteMetadata(datadir.ClockFile, n.shardClock.Read()); err != nil {
			n.Logger.Warn("cannot save the steady clock", "error", err)
		}
	}
}
