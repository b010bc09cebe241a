package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/model/shard"
)

// operationTimeout outlasts a fault of the churn run, and the time until its node is stable again.
const operationTimeout = time.Minute

// Reparents describes the re-parents of a run.
type Reparents struct {
	// CountByRole counts those that succeeded.
	CountByRole map[shard.Role]int `json:"succeeded"`
	// Refusals has the reason for each move that was invalid when it was requested,
	// as when a fault had just hit its node. Failures has it for each valid move that did not complete.
	Refusals []string `json:"refusals,omitempty"`
	Failures []string `json:"failures,omitempty"`
	// FailedCount counts both.
	FailedCount      int     `json:"failed"`
	MaxDurationMs    float64 `json:"max_duration_ms"`
	MedianDurationMs float64 `json:"median_duration_ms"`
	// During and Without are the latencies of the requests that did and did
	// not overlap a re-parent. Both leave out the seconds around an Event.
	During   load.Latency `json:"latency_during"`
	Without  load.Latency `json:"latency_without"`
	P99Ratio float64      `json:"p99_ratio"`
}

// move is one re-parent.
type move struct {
	node   string
	role   shard.Role
	parent string
}

// reparenter moves a random node at every interval.
type reparenter struct {
	bench   *Bench
	monitor *monitor
	random  *rand.Rand

	mutex    sync.Mutex
	isMoving map[string]bool // By node ID, for every node that was ever moved.
	// displacedVoter streams from another voter, and so is outside the ack set.
	displacedVoter string
	result         Reparents
	durationsMs    []float64
}

func newReparenter(bench *Bench, monitor *monitor) *reparenter {
	return &reparenter{
		bench:    bench,
		monitor:  monitor,
		random:   rand.New(rand.NewPCG(bench.options.Seed, 1)),
		isMoving: map[string]bool{},
		result:   Reparents{CountByRole: map[shard.Role]int{}},
	}
}

// run re-parents until the recorder's schedule or ctx ends, and then returns
// every moved node to the planner.
func (r *reparenter) run(ctx context.Context, recorder Marker, interval time.Duration) {
	var group sync.WaitGroup
	for next := recorder.Start(); next.Before(recorder.End()) && sleepUntil(ctx, next); next = next.Add(interval) {
		if move, found := r.claimMove(); found {
			group.Go(func() { recorder.Mark(func() { r.execute(ctx, move) }) })
		}
	}
	sleepUntil(ctx, recorder.End())
	group.Wait()
	request := adminapi.Request{Kind: adminapi.KindReparent, To: adminapi.ToAuto}
	for node := range r.isMoving {
		request.Nodes = append(request.Nodes, node)
	}
	if len(request.Nodes) > 0 {
		if err := r.bench.executeOperation(context.WithoutCancel(ctx), request); err != nil {
			r.bench.logf("return the moved nodes to the planner: %v", err)
		}
	}
}

func (r *reparenter) execute(ctx context.Context, move move) {
	start := time.Now()
	err := r.bench.executeOperation(ctx, adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{move.node}, To: move.parent})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isMoving[move.node] = false
	if isReturn := move.parent == adminapi.ToAuto; isReturn && err == nil || !isReturn && move.role == shard.RoleVoter && jsonhttp.IsRefusal(err) {
		r.displacedVoter = ""
	}
	if err != nil {
		r.result.FailedCount++
		if jsonhttp.IsRefusal(err) {
			r.result.Refusals = append(r.result.Refusals, err.Error())
		} else {
			r.result.Failures = append(r.result.Failures, err.Error())
		}
		return
	}
	r.result.CountByRole[move.role]++
	durationMs := load.ToMilliseconds(time.Since(start))
	r.durationsMs, r.result.MaxDurationMs = append(r.durationsMs, durationMs), max(r.result.MaxDurationMs, durationMs)
}

// claimMove chooses the next move. A displaced voter returns to the primary
// first; otherwise one move in five is a voter's and one a relay's.
func (r *reparenter) claimMove() (move, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.displacedVoter != "" && !r.isMoving[r.displacedVoter] {
		r.isMoving[r.displacedVoter] = true
		return move{r.displacedVoter, shard.RoleVoter, adminapi.ToAuto}, true
	}
	shardStatus, _ := r.monitor.getLatest().FindShard(pickRandom(r.random, r.bench.options.Shards))
	roles := []shard.Role{shard.RoleVoter, shard.RoleRelay, shard.RoleReader, shard.RoleReader, shard.RoleReader}
	for _, index := range r.random.Perm(len(roles)) {
		if roles[index] == shard.RoleVoter && r.displacedVoter != "" {
			continue
		}
		moves := slices.DeleteFunc(listMoves(shardStatus, roles[index]), func(m move) bool { return r.isMoving[m.node] })
		if len(moves) == 0 {
			continue
		}
		chosen := pickRandom(r.random, moves)
		r.isMoving[chosen.node] = true
		if chosen.role == shard.RoleVoter {
			r.displacedVoter = chosen.node
		}
		return chosen, true
	}
	return move{}, false
}

func isAtOrBelow(shardStatus adminapi.ShardStatus, node adminapi.NodeStatus, ancestorID string) bool {
	for range shardStatus.Nodes {
		if node.ID == ancestorID {
			return true
		}
		node, _ = shardStatus.FindNode(node.PlannedParent)
	}
	return false
}

// listMoves returns the valid and sensible moves of the streaming nodes with role:
// voters and relays go under a voter, and readers under a relay of their
// region or, if it has only one, under another reader.
func listMoves(shardStatus adminapi.ShardStatus, role shard.Role) []move {
	isMissingVoter := func(node adminapi.NodeStatus) bool {
		return node.Role == shard.RoleVoter && node.State != shard.StateStreaming || node.ID == shardStatus.Primary && node.State != shard.StateLeading
	}
	if role == shard.RoleVoter && slices.ContainsFunc(shardStatus.Nodes, isMissingVoter) {
		return nil
	}
	listParents := func(node adminapi.NodeStatus, parentRole shard.Role) (moves []move) {
		for _, parent := range shardStatus.Nodes {
			if parent.Role == parentRole && parent.State == shard.StateStreaming &&
				parent.ID != node.Parent && !isAtOrBelow(shardStatus, parent, node.ID) &&
				(role != shard.RoleReader || parent.Region == node.Region) {
				moves = append(moves, move{node.ID, role, parent.ID})
			}
		}
		return moves
	}
	var moves []move
	for _, node := range shardStatus.Nodes {
		switch {
		case node.Role != role || node.State != shard.StateStreaming:
		case role != shard.RoleReader:
			moves = append(moves, listParents(node, shard.RoleVoter)...)
		case len(listParents(node, shard.RoleRelay)) > 0:
			moves = append(moves, listParents(node, shard.RoleRelay)...)
		default:
			moves = append(moves, listParents(node, shard.RoleReader)...)
		}
	}
	return moves
}

func (r *reparenter) summarize(recorder *load.Recorder, events []Event) *Reparents {
	result := r.result
	result.MedianDurationMs = computeMedian(r.durationsMs)
	result.During, result.Without = recorder.CompareMarked(func(start, end time.Time) bool {
		return slices.ContainsFunc(events, func(event Event) bool { return event.overlaps(start, end) })
	})
	if result.Without.P99Ms > 0 {
		result.P99Ratio = result.During.P99Ms / result.Without.P99Ms
	}
	return &result
}

// executeOperation runs an operator's request to its end.
func (b *Bench) executeOperation(ctx context.Context, request adminapi.Request) error {
	ctx, cancel := context.WithTimeout(ctx, 2*operationTimeout)
	defer cancel()
	request.Reason, request.TimeoutMs = "benchmark", operationTimeout.Milliseconds()
	_, err := b.options.Admin.Execute(ctx, request, nil)
	return err
}

func pickRandom[T any](random *rand.Rand, candidates []T) T {
	return candidates[random.IntN(len(candidates))]
}
