package controller

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/topology"
)

// spareClaimsKey is rewritten with each layout that takes a free spare node, so that two leaders cannot give one node to two shards.
const spareClaimsKey = "spare_claims"

// maxSparePollRate is about the most spare nodes without a pending request that a round polls.
const maxSparePollRate = 200

// spareMemory is what a controller remembers between rounds. It is safe for concurrent use.
type spareMemory struct {
	mutex  sync.Mutex
	spares []planner.Spare
	// absentSince is kept by followers too, so that a change of leader delays no replacement.
	absentSince map[string]time.Time
	// claimMutex keeps the splits of this controller from losing to each other at spareClaimsKey.
	claimMutex sync.Mutex
	// changed starts the next round at once.
	changed wakeup.Signal
}

func newSpareMemory(cluster *config.Cluster) *spareMemory {
	memory := &spareMemory{changed: wakeup.New()}
	for _, spare := range cluster.SpareNodes {
		memory.spares = append(memory.spares, planner.Spare{Node: ConvertNode(spare.ConvertToNode())})
	}
	return memory
}

// getView returns the remembered part of a planner.SpareView.
func (m *spareMemory) getView() planner.SpareView {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return planner.SpareView{Spares: slices.Clone(m.spares), AbsentSince: m.absentSince}
}

// waitForRound returns false once ctx has ended.
func (m *spareMemory) waitForRound(ctx context.Context) bool {
	select {
	case <-m.changed:
	case <-time.After(monitorInterval):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// pollSpares polls the spare nodes that match isDue, or all if that is nil. It returns every spare node's last result.
func (c *controller) pollSpares(ctx context.Context, isDue func(index int, spare planner.Spare) bool) []planner.Spare {
	spares := c.spares.getView().Spares
	ctx, cancel := context.WithTimeout(ctx, firstSilenceTimeout)
	defer cancel()
	var polls sync.WaitGroup
	for index := range spares {
		if isDue != nil && !isDue(index, spares[index]) {
			continue
		}
		polls.Go(func() {
			spare := &spares[index]
			status, err := c.nodes.GetSpareStatus(ctx, spare.Node.AdminAddress)
			if spare.Reachable = err == nil && status.ID == spare.Node.ID; spare.Reachable {
				spare.Status = status
			}
			c.spares.mutex.Lock()
			defer c.spares.mutex.Unlock()
			c.spares.spares[index] = *spare
		})
	}
	polls.Wait()
	return spares
}

// selectDueSpares returns the spare nodes to poll in a round: those that wait for a request, and the others in turn.
// A fleet that has grown by splits consists mostly of spare nodes, which the monitor polls already.
func selectDueSpares(view planner.SpareView, round int) func(int, planner.Spare) bool {
	isChanging := make(map[string]bool)
	for _, shard := range view.Shards {
		for id := range shard.Layout.Nodes {
			isChanging[id] = !shard.Health[id].Reachable
		}
		maps.Copy(isChanging, shard.Layout.Withdrawn)
	}
	roundCount := 1 + len(view.Spares)/maxSparePollRate
	return func(index int, spare planner.Spare) bool {
		return isChanging[spare.Node.ID] || index%roundCount == round%roundCount
	}
}

// discoverSpareMembers precedes a request that may start from the cluster file, which does not say where the spare nodes belong.
func (c *controller) discoverSpareMembers(ctx context.Context, request adminapi.Request) {
	if len(c.Cluster.SpareNodes) == 0 || !getProcedure(request).pollsUnreachable {
		return
	}
	var view planner.SpareView
	var polls sync.WaitGroup
	polls.Go(func() { view.Spares = c.pollSpares(ctx, nil) })
	known := c.fleet.getEvery()
	view.Shards = c.observer.observe(ctx, known, maxHealthAge)
	polls.Wait()
	c.recordSpares(view)
	// Each node of a child that only its spare nodes have shown names the other members, which may be down.
	found := maps.Clone(c.fleet.getConfigured())
	if maps.DeleteFunc(found, func(id int, _ topology.Shard) bool { return len(known[id].Layout.Nodes) > 0 }); len(found) > 0 {
		view.Shards = append(view.Shards, c.observer.observe(ctx, found, maxHealthAge)...)
		c.recordSpares(view)
	}
}

// recordSpares keeps what a recovery must know of the spare nodes.
func (c *controller) recordSpares(view planner.SpareView) {
	c.fleet.setAssignedSpares(view.ListAssignedSpares(), planner.ListForks(view.Shards))
	c.observer.setUnreachableSpares(view.ListUnreachableSpares())
}

// buildSpareView returns the planner's view of the spare nodes, and of shards.
func (c *controller) buildSpareView(shards []planner.Shard) planner.SpareView {
	view := c.spares.getView()
	view.Shards, view.ReplaceAfter, view.Now, view.HasOperation = shards, c.Cluster.Settings.GetReplaceAfter(), time.Now(), make(map[int]bool)
	running, _ := c.operations.listRunning()
	for _, operation := range running {
		for _, step := range operation.Steps {
			view.HasOperation[step.Shard] = view.HasOperation[step.Shard] || !isFinished(step) && planner.SuspendsReplacements(operation.Request)
		}
	}
	return view
}

// completeShards adds to shards the last known layouts of the others, which may have spare nodes as members too.
func (c *controller) completeShards(shards []planner.Shard) []planner.Shard {
	others := maps.Clone(c.fleet.getEvery())
	for _, shard := range shards {
		delete(others, shard.ID)
	}
	complete := slices.Clone(shards)
	isSplitSide := make(map[int]bool)
	for id, stored := range c.fleet.getEvery() {
		if stored.Layout.HasSplitSteps() {
			isSplitSide[id], isSplitSide[stored.Layout.Split.Source] = true, true
		}
	}
	for id, stored := range others {
		if isSplitSide[id] {
			complete = append(complete, c.observer.recall(fleet{id: stored})...)
		} else {
			complete = append(complete, planner.Shard{ID: id, Shard: stored})
		}
	}
	return complete
}

// watchSpares tracks the absent nodes until ctx ends, and replaces them while this controller leads.
// It runs beside the monitor, which silent spare nodes must not delay.
func (c *controller) watchSpares(ctx context.Context) {
	var isDue func(int, planner.Spare) bool
	for round, isRunning := 0, len(c.Cluster.SpareNodes) > 0; isRunning; round, isRunning = round+1, c.spares.waitForRound(ctx) {
		spares := c.pollSpares(ctx, isDue)
		view := c.buildSpareView(c.observer.observe(ctx, c.fleet.getEvery(), monitoredHealthAge))
		c.recordSpares(view)
		view.AbsentSince, isDue = view.TrackAbsences(), selectDueSpares(view, round)
		c.spares.mutex.Lock()
		c.spares.absentSince = view.AbsentSince
		c.spares.mutex.Unlock()

		affected := make(map[int]bool)
		for _, change := range view.PlanReplacements() {
			affected[change.Shard.ID] = true
		}
		for _, request := range view.PlanSpareRequests() {
			affected[request.Assignment.Shard] = true
		}
		if len(affected) == 0 || !c.election.isLeader() || c.checkInCharge() != nil {
			continue
		}
		if err := c.replaceNodes(ctx, spares, slices.Collect(maps.Keys(affected))); err != nil && ctx.Err() == nil {
			c.Logger.Warn("using spare nodes failed; the next round retries", "error", err)
		}
	}
}

// replaceNodes plans again, from the store's present layouts and a new poll of the shards shardIDs, and carries out the plan for those.
func (c *controller) replaceNodes(ctx context.Context, spares []planner.Spare, shardIDs []int) error {
	claims, err := c.store.ReadDocument(ctx, spareClaimsKey)
	if err != nil {
		return err
	}
	stored, err := c.fleet.readEvery(ctx)
	if err != nil {
		return err
	}
	c.observer.observe(ctx, selectShards(stored, shardIDs...), 0)
	view := c.buildSpareView(c.observer.observe(ctx, stored, monitoredHealthAge))
	view.Spares = spares
	var errs []error
	for _, change := range view.PlanReplacements() {
		if slices.Contains(shardIDs, change.Shard.ID) {
			errs = append(errs, c.storeReplacementChange(ctx, change, &claims))
		}
	}
	var requests sync.WaitGroup
	for _, request := range view.PlanSpareRequests() {
		if slices.Contains(shardIDs, request.Assignment.Shard) {
			requests.Go(func() { c.sendSpareRequest(ctx, request) })
		}
	}
	requests.Wait()
	return errors.Join(errs...)
}

func (c *controller) storeReplacementChange(ctx context.Context, change planner.ReplacementChange, claims *metadata.Document) (err error) {
	if change.ClaimsSpare {
		var next metadata.Document
		if next, err = c.store.SwapLayoutAndGuard(ctx, change.Shard.ID, change.Layout, *claims); err == nil {
			*claims = next
		}
	} else {
		err = c.store.SwapLayout(ctx, change.Shard.ID, change.Layout)
	}
	if errors.Is(err, metadata.ErrConflict) {
		return nil // The next round decides again.
	}
	if err == nil && change.Event != "" {
		c.metrics.replacements.WithLabelValues(change.Event).Inc()
		c.report(change.Shard, change.Event, change.Detail, change.Reason)
	}
	return err
}

// storeLayout is an attempt to replace shard's layout. One that adds a spare node claims it, as an automatic replacement does.
func (c *controller) storeLayout(ctx context.Context, shard planner.Shard, layout topology.Layout) (pending string, err error) {
	added := slices.DeleteFunc(slices.Clone(c.Cluster.SpareNodes), func(spare config.SpareNode) bool {
		return layout.Nodes[spare.ID].ID == "" || shard.Layout.Nodes[spare.ID].ID != ""
	})
	if len(added) == 0 {
		return planner.DescribeRetry(c.store.SwapLayout(ctx, shard.ID, layout)), nil
	}
	claims, err := c.store.ReadDocument(ctx, spareClaimsKey)
	if err != nil {
		return planner.DescribeRetry(err), nil
	}
	stored, err := c.fleet.readEvery(ctx)
	if err != nil {
		return planner.DescribeRetry(err), nil
	}
	for id, other := range stored {
		for _, spare := range added {
			if _, isMember := other.Layout.Nodes[spare.ID]; isMember && id != shard.ID {
				return "", fmt.Errorf("shard=%d has taken spare node=%s; name another", id, spare.ID)
			}
		}
	}
	_, err = c.store.SwapLayoutAndGuard(ctx, shard.ID, layout, claims)
	return planner.DescribeRetry(err), nil
}

func (c *controller) sendSpareRequest(ctx context.Context, request planner.SpareRequest) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	send := c.nodes.ReleaseSpare
	if !request.IsRelease {
		send, request.Assignment.ID = c.nodes.AssignSpare, rand.Text()
	}
	if err := send(ctx, request.Node.AdminAddress, request.Assignment); err != nil {
		c.Logger.Warn("a spare node did not accept a request; the next round retries", "node", request.Node.ID, "is_release", request.IsRelease, "error", err)
	}
}
