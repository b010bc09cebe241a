package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/testing/bench/load"
	"example.com/cascade/internal/testing/devcluster"
)

const (
	pauseDuration = 15 * time.Second
	// outageDuration is how long every other fault lasts.
	outageDuration = 8 * time.Second
	// switchoverDuration is the time within which a gap is a switchover's.
	switchoverDuration = time.Second
	// minEventSpacing separates the end of one event from the next.
	minEventSpacing = 3 * time.Second
)

// Churn describes the disruptions of a run. Events come one at a time, in
// random order, at random times, each on a random shard's current primary.
type Churn struct {
	// ReparentInterval is the time between re-parents, or 0 for none.
	ReparentInterval time.Duration
	SwitchoverCount  int
	// FaultCount faults are divided evenly over FaultKinds. They need Cluster.
	FaultCount int
	FaultKinds []EventKind
	Cluster    *devcluster.Cluster
}

// plannedEvent is an event's kind and its offset from the start of the run.
type plannedEvent struct {
	kind   EventKind
	offset time.Duration
}

// churner disrupts the cluster during a run.
type churner struct {
	bench      *Bench
	monitor    *monitor
	churn      Churn
	random     *rand.Rand
	plan       []plannedEvent
	reparenter *reparenter

	partitionCount int
	events         []Event
}

func newChurner(bench *Bench, monitor *monitor, churn Churn, duration time.Duration) (*churner, error) {
	if churn.FaultCount > 0 && churn.Cluster == nil {
		return nil, errors.New("faults can be injected only into a running dev cluster")
	}
	random := rand.New(rand.NewPCG(bench.options.Seed, 0))
	plan, err := planEvents(churn, duration, random)
	if err != nil {
		return nil, err
	}
	return &churner{bench: bench, monitor: monitor, churn: churn, random: random, plan: plan, reparenter: newReparenter(bench, monitor)}, nil
}

func (k EventKind) getDuration() time.Duration {
	switch k {
	case EventSwitchover:
		return switchoverDuration
	case EventPause:
		return pauseDuration
	default:
		return outageDuration
	}
}

// planEvents spreads the events over duration so that they do not overlap.
func planEvents(churn Churn, duration time.Duration, random *rand.Rand) ([]plannedEvent, error) {
	isUnknown := func(kind EventKind) bool { return !slices.Contains(FaultKinds, kind) }
	if churn.FaultCount > 0 && len(churn.FaultKinds) == 0 || slices.ContainsFunc(churn.FaultKinds, isUnknown) {
		return nil, fmt.Errorf("fault_kinds=%v: expected some of %v", churn.FaultKinds, FaultKinds)
	}
	kinds := slices.Repeat([]EventKind{EventSwitchover}, max(0, churn.SwitchoverCount))
	for index := range churn.FaultCount {
		kinds = append(kinds, churn.FaultKinds[index%len(churn.FaultKinds)])
	}
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	var busyTime time.Duration
	for _, kind := range kinds {
		busyTime += minEventSpacing + kind.getDuration()
	}
	if busyTime > duration {
		return nil, fmt.Errorf("duration=%s is too short for %d switchovers and %d faults, which need %s",
			duration, churn.SwitchoverCount, churn.FaultCount, busyTime)
	}
	// Sorted uniform offsets divide the idle time at random between events.
	idleTimes := make([]time.Duration, len(kinds))
	for index := range idleTimes {
		idleTimes[index] = time.Duration(random.Float64() * float64(duration-busyTime))
	}
	slices.Sort(idleTimes)
	var plan []plannedEvent
	var elapsed time.Duration
	for index, kind := range kinds {
		plan = append(plan, plannedEvent{kind, elapsed + minEventSpacing + idleTimes[index]})
		elapsed += minEventSpacing + kind.getDuration()
	}
	return plan, nil
}

// run follows the plan. Events are not delayed for the shard to recover.
func (c *churner) run(ctx context.Context, recorder *load.Recorder) {
	c.bench.logf("churn starts at %s (Unix time %.3f)",
		recorder.Start().UTC().Format(time.RFC3339Nano), float64(recorder.Start().UnixMilli())/1000)
	var group sync.WaitGroup
	defer group.Wait()
	if c.churn.ReparentInterval > 0 {
		group.Go(func() { c.reparenter.run(ctx, recorder, c.churn.ReparentInterval) })
	}
	for _, planned := range c.plan {
		if !sleepUntil(ctx, recorder.Start().Add(planned.offset)) {
			return
		}
		event := Event{Kind: planned.kind, Shard: pickRandom(c.random, c.bench.options.Shards), Time: time.Now()}
		if err := c.cause(ctx, &event); err != nil {
			event.Err = err.Error()
			c.bench.logf("%s failed: %v", event.Kind, err)
		}
		event.end = time.Now()
		c.events = append(c.events, event)
	}
}

// cause starts event, waits for its duration and undoes it.
func (c *churner) cause(ctx context.Context, event *Event) error {
	shard, err := c.bench.options.Admin.GetShardStatus(ctx, event.Shard)
	if err != nil {
		return err
	}
	primary, found := shard.FindNode(shard.Primary)
	if !found {
		return fmt.Errorf("shard=%d has no primary", event.Shard)
	}
	event.Time, event.Target, event.AckSetSize = time.Now(), primary.ID, len(shard.AckSet)
	c.bench.logf("%s of primary %s (epoch %d, ack set of %d)", event.Kind, primary.ID, shard.Epoch, event.AckSetSize)
	undo, err := c.inject(ctx, event, primary)
	if err == nil {
		sleepUntil(ctx, time.Now().Add(event.Kind.getDuration()))
	}
	if undo != nil {
		err = errors.Join(err, undo(event.Target))
	}
	return err
}

// inject starts event and returns the function that ends it, if it needs one.
func (c *churner) inject(ctx context.Context, event *Event, primary adminapi.NodeStatus) (undo func(...string) error, err error) {
	cluster := c.churn.Cluster
	switch event.Kind {
	case EventKill:
		return cluster.StartProcesses, cluster.Kill(event.Target)
	case EventPowerLoss:
		return cluster.StartProcesses, cluster.PowerLoss(event.Target)
	case EventPause:
		return cluster.Resume, cluster.Pause(event.Target)
	case EventZoneLoss:
		event.Target = primary.Zone
		if leader, err := cluster.Config.FindController(c.monitor.getLatest().Leader); err == nil && leader.Zone == primary.Zone {
			event.Detail = "with the leading controller"
		}
		return cluster.StartProcesses, cluster.PowerLoss(event.Target)
	case EventPartition:
		senders, receivers := []string{event.Target}, []string{devcluster.TargetAll}
		event.Detail = "cannot send"
		if c.partitionCount++; c.partitionCount%2 == 0 {
			senders, receivers = receivers, senders
			event.Detail = "cannot receive"
		}
		return cluster.Heal, cluster.PartitionOneWay(senders, receivers)
	default:
		return nil, c.bench.executeOperation(ctx, adminapi.Request{Kind: adminapi.KindSwitchover, Shard: &event.Shard})
	}
}
