package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/shard"
)

// Stalls says how the stall run stops the voters' hosts, as a busy hypervisor does.
type Stalls string

const (
	// StallsIndependent stops each host at its own random times, so that stalls may overlap.
	StallsIndependent Stalls = "independent"
	// StallsSerial stops one host at a time.
	StallsSerial Stalls = "serial"

	minStallDuration, maxStallDuration = 10 * time.Millisecond, 100 * time.Millisecond
	meanStallInterval                  = time.Second
)

// planStalls returns the steps of each host, which end within duration.
func planStalls(mode Stalls, hosts []string, duration time.Duration, random *rand.Rand) [][]faultStep {
	drawDuration := func(low, high time.Duration) time.Duration {
		return low + time.Duration(random.Int64N(int64(high-low)))
	}
	steps := make([][]faultStep, len(hosts))
	addStall := func(index int, offset time.Duration) {
		if end, targets := offset+drawDuration(minStallDuration, maxStallDuration), hosts[index:index+1]; end <= duration {
			steps[index] = append(steps[index],
				faultStep{offset, devcluster.Fault{Action: devcluster.ActionPause, Targets: targets}},
				faultStep{end, devcluster.Fault{Action: devcluster.ActionResume, Targets: targets}})
		}
	}
	if mode == StallsSerial {
		interval := max(meanStallInterval/time.Duration(len(hosts)), 2*maxStallDuration)
		for offset := time.Duration(0); offset < duration; offset += interval {
			addStall(random.IntN(len(hosts)), offset)
		}
		return steps
	}
	for index := range hosts {
		for offset := drawDuration(0, meanStallInterval); offset < duration; offset += drawDuration(meanStallInterval/2, meanStallInterval*3/2) {
			addStall(index, offset)
		}
	}
	return steps
}

func (c *churner) stallVoters(ctx context.Context, start, end time.Time) error {
	var hosts []string
	for _, node := range c.churn.Config.Nodes {
		if node.Role == shard.RoleVoter && slices.Contains(c.shards, node.Shard) && !slices.Contains(hosts, node.Host) {
			hosts = append(hosts, node.Host)
		}
	}
	var group errgroup.Group
	for _, steps := range planStalls(c.churn.Stalls, hosts, end.Sub(start), c.random) {
		group.Go(func() error {
			for stall := range slices.Chunk(steps, 2) {
				if !sleepUntil(ctx, start.Add(stall[0].offset)) {
					break
				}
				if err := c.runSteps(ctx, start, stall); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
