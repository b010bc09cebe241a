package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

// faultDelay separates the choice of a fault's target from the fault. Machines
// whose clocks differ by less than that choose the same target.
const faultDelay = 200 * time.Millisecond

// Injector applies faults. It is a dev cluster, or one of several machines.
type Injector interface {
	Inject(fault devcluster.Fault) (targetIDs []string, err error)
}

// Churn describes the disruptions of a run. Events come one at a time, in
// random order, at random times, each on a random shard. A fault hits a whole host.
type Churn struct {
	// ReparentInterval is the time between re-parents, or 0 for none.
	ReparentInterval time.Duration
	SwitchoverCount  int
	// FaultCount faults are divided evenly over FaultKinds.
	FaultCount int
	FaultKinds []EventKind
	// Stalls, unless empty, replaces the events by the stall run.
	Stalls Stalls
	// IsPassive leaves the re-parents and switchovers to another load generator of the same shards.
	IsPassive bool
	// RotatesPrimary spaces the events evenly, and switches over to the voter that has not led for longest.
	RotatesPrimary bool
	// StopsControllers keeps every controller down during the run.
	StopsControllers bool
	// Config is required for faults.
	Config *config.Cluster
	// Injector is nil if each machine injects its own faults, with RunMachine.
	Injector Injector
}

// churner follows the plan that a seed determines.
type churner struct {
	bench  *Bench
	churn  Churn
	random *rand.Rand
	plan   []plannedEvent
	events []Event
	// shards are those from which each event draws one.
	shards []int
	// ledAt is, by node ID, when an event last found the node to be primary.
	ledAt map[string]time.Time
}

func newChurner(bench *Bench, schedule Schedule) (*churner, error) {
	churn := *schedule.Churn
	if (churn.FaultCount > 0 || churn.RotatesPrimary || churn.Stalls != "") && churn.Config == nil {
		return nil, errors.New("faults, stalls and the direct run need the cluster file")
	}
	if churn.Stalls != "" && churn.Stalls != StallsIndependent && churn.Stalls != StallsSerial {
		return nil, fmt.Errorf("stalls=%q: expected %s or %s", churn.Stalls, StallsIndependent, StallsSerial)
	}
	random := rand.New(rand.NewPCG(bench.options.Seed, 0))
	plan, err := planEvents(churn, schedule.Duration, random)
	if err != nil {
		return nil, err
	}
	c := &churner{bench: bench, churn: churn, random: random, plan: plan, shards: bench.options.Shards, ledAt: map[string]time.Time{}}
	if !schedule.Start.IsZero() { // Other machines follow the same plan, whichever shards they load.
		c.shards = bench.client.ListShards()
	}
	return c, nil
}

// run follows the plan. Events are not delayed for the shard to recover.
func (c *churner) run(ctx context.Context, start, end time.Time) error {
	c.bench.logf("churn starts at %s (Unix time %.3f)", start.UTC().Format(time.RFC3339Nano), float64(start.UnixMilli())/1000)
	if c.churn.Stalls != "" {
		return c.stallVoters(ctx, start, end)
	}
	if err := c.applyToControllers(ctx, start, devcluster.ActionKill); err != nil {
		return err
	}
	for _, planned := range c.plan {
		if !sleepUntil(ctx, start.Add(planned.offset)) {
			break
		}
		event := Event{Kind: planned.kind, Shard: pickRandom(c.random, c.shards), Time: start.Add(planned.offset)}
		if err := c.runEvent(ctx, &event, planned.occurrence); err != nil {
			event.Err = err.Error()
			c.bench.logf("%s failed: %v", event.Kind, err)
		}
		sleepUntil(ctx, event.Time.Add(faultDelay+event.Kind.getDuration()))
		event.end = time.Now()
		c.events = append(c.events, event)
	}
	return c.applyToControllers(ctx, end, devcluster.ActionStart)
}

func (c *churner) applyToControllers(ctx context.Context, at time.Time, action devcluster.Action) error {
	if !c.churn.StopsControllers {
		return nil
	}
	return c.runSteps(ctx, at, []faultStep{{fault: devcluster.Fault{Action: action, Targets: []string{devcluster.TargetControllers}}}})
}

func (c *churner) runEvent(ctx context.Context, event *Event, occurrence int) error {
	if event.Kind == EventSwitchover {
		return c.switchOver(ctx, event)
	}
	if err := c.chooseTarget(ctx, event, occurrence%2 == 1); err != nil {
		return err
	}
	c.bench.logf("%s of %s %s", event.Kind, event.Target, event.Detail)
	return c.runSteps(ctx, event.Time.Add(faultDelay), event.listSteps())
}

func (c *churner) switchOver(ctx context.Context, event *Event) error {
	if c.churn.IsPassive || c.bench.findStream(event.Shard) == nil {
		return nil // Another load generator requests it.
	}
	request := adminapi.Request{Kind: adminapi.KindSwitchover, Shard: &event.Shard}
	if c.churn.RotatesPrimary {
		_, voters, err := c.findVoters(ctx, event.Shard)
		if err != nil {
			return err
		}
		request.To = slices.MinFunc(voters, func(a, b config.Node) int { return c.ledAt[a.ID].Compare(c.ledAt[b.ID]) }).ID
	}
	c.bench.logf("switchover")
	return c.bench.executeOperation(ctx, request)
}

// chooseTarget sets the event's Target and Detail. The alternate of a partition has
// the other direction, and that of a gray fault hits a voter instead of the primary.
func (c *churner) chooseTarget(ctx context.Context, event *Event, isAlternate bool) error {
	voterNumber := c.random.Int() // Drawn before any failure, so that all machines draw the same numbers.
	primary, voters, err := c.findVoters(ctx, event.Shard)
	if err != nil {
		return err
	}
	switch event.Target = primary.Host; {
	case event.Kind == EventZoneLoss:
		event.Target = primary.Zone
	case event.Kind == EventPartition && isAlternate:
		event.Detail = detailCannotReceive
	case event.Kind == EventPartition:
		event.Detail = detailCannotSend
	case event.Kind.isGray() && isAlternate:
		event.Target, event.Detail = voters[voterNumber%len(voters)].Host, string(shard.RoleVoter)
	case event.Kind.isGray():
		event.Detail = string(shard.RolePrimary)
	}
	return nil
}

// findVoters returns the primary that clients know, and the other voters. It needs no controller.
func (c *churner) findVoters(ctx context.Context, shardIndex int) (primary config.Node, others []config.Node, err error) {
	route, err := c.bench.client.GetRoute(ctx, shardIndex)
	if err != nil {
		return primary, nil, err
	}
	for _, node := range c.churn.Config.Nodes {
		if node.Client.Address == route.Primary {
			primary = node
		} else if node.Shard == shardIndex && node.Role == shard.RoleVoter {
			others = append(others, node)
		}
	}
	if primary.ID == "" || len(others) == 0 {
		return primary, nil, fmt.Errorf("the cluster file lacks primary=%s of shard=%d, or a second voter", route.Primary, shardIndex)
	}
	c.ledAt[primary.ID] = time.Now()
	return primary, others, nil
}

// runSteps runs the remaining steps at once if ctx ends, so that no fault stays.
func (c *churner) runSteps(ctx context.Context, start time.Time, steps []faultStep) (err error) {
	if c.churn.Injector == nil {
		return nil
	}
	for _, step := range steps {
		sleepUntil(ctx, start.Add(step.offset))
		_, stepErr := c.churn.Injector.Inject(step.fault)
		tracepoint.Record[uint64](tracepoint.Event, 0, 0, time.Now(), string(step.fault.Action)+" "+strings.Join(step.fault.Targets, " "))
		err = errors.Join(err, stepErr)
	}
	return err
}
