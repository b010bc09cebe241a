package node

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// At every generationCheckInterval a voter asks generationSampleSize members for their epoch.
	generationCheckInterval = time.Second
	generationSampleSize    = 4
)

// watchGeneration fences this node if it has missed a forced failover, and is a voter or an election asks for it (S3).
// It asks for routes, which members give even to a node that the shard has removed.
func (n *node) watchGeneration(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { n.runReadCheck(ctx) })
	checks.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-n.peerChecks.due: // It does not queue behind a check that waits for a silent member.
				checks.Go(func() { n.checkGeneration(ctx) })
			}
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.generationCheckDue:
		case <-time.After(generationCheckInterval):
			if i := n.instance.Load(); i == nil || !i.getProgress().IsVoter {
				continue
			}
		}
		n.checkGeneration(ctx)
	}
}

// runReadCheck asks the members for a later recovery, first all and then samples, until the store answers.
func (n *node) runReadCheck(ctx context.Context) {
	listMembers := n.listOtherMembers
	for wakeup.Sleep(ctx, generationCheckInterval) && !n.readCheck.HasReadStore() {
		if election := n.directory.State().Election; election != nil && n.view.Load() != nil {
			n.readCheck.ObserveRoutes(election.Origin, n.queryRoutes(ctx, listMembers()))
			listMembers = n.sampleOtherMembers
		}
	}
}

// checkGeneration is one check of watchGeneration. Calls may overlap.
func (n *node) checkGeneration(ctx context.Context) {
	peerIDs := n.peerChecks.listPeers()
	i, state := n.instance.Load(), n.directory.State()
	election := state.Election
	if i == nil || election == nil || n.view.Load() == nil {
		return
	}
	origin := election.Origin
	if state.IsSuperseded() {
		i.fenceOrigin(origin, shard.FormatSupersededStoreID(state.PromisedEpoch))
		return
	}
	if record := n.view.Load().Record; record.StoreID != state.StoreID && record.Primary != "" && record.PrimaryEpoch.Generation() > origin.Epoch.Generation() {
		i.fenceOrigin(origin, shard.FormatSupersededStoreID(record.PrimaryEpoch))
		return
	}
	// A removed voter gets no answer to its mark queries, so only this check precedes its election (E13).
	isStarting := i.getProgress().CurrentAt.Before(n.startedAt)
	if isStarting || n.sampleLaterRecovery(ctx, origin) {
		reports := n.queryRoutes(ctx, n.listOtherMembers())
		if storeID := nodeapi.ChooseFencedStoreID(origin, reports, isStarting); storeID != "" {
			i.fenceOrigin(origin, storeID)
		}
		if nodeapi.HasWitness(origin, reports) {
			return
		}
	}
	n.peerChecks.markChecked(peerIDs)
	n.isGenerationChecked.Store(true)
}

// peerChecks records, for each voter that has contacted this process, whether a check that started afterwards has passed.
type peerChecks struct {
	mutex     sync.Mutex
	isChecked map[string]bool
	due       wakeup.Signal
}

// requestCheck reports whether a check has passed that started after the first call with id. That call starts one.
func (c *peerChecks) requestCheck(id string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isChecked, isKnown := c.isChecked[id]
	if !isKnown {
		c.isChecked[id] = false
		c.due.Notify()
	}
	return isChecked
}

func (c *peerChecks) listPeers() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.isChecked))
}

func (c *peerChecks) markChecked(ids []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		c.isChecked[id] = true
	}
}

// requestGenerationCheck reports whether watchGeneration has passed a check, and otherwise makes it start one.
func (n *node) requestGenerationCheck() bool {
	isChecked := n.isGenerationChecked.Load()
	if !isChecked {
		n.generationCheckDue.Notify()
	}
	return isChecked
}

// sampleLaterRecovery reports whether any of generationSampleSize random members knows a recovery after that of origin.
func (n *node) sampleLaterRecovery(ctx context.Context, origin shard.Origin) bool {
	return nodeapi.HasWitness(origin, n.queryRoutes(ctx, n.sampleOtherMembers()))
}

func (n *node) sampleOtherMembers() []topology.NodeSpec {
	members := n.listOtherMembers()
	rand.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	return members[:min(len(members), generationSampleSize)]
}

func (n *node) queryRoutes(ctx context.Context, members []topology.NodeSpec) []nodeapi.RouteReport {
	return queryMembers(ctx, members, func(ctx context.Context, member topology.NodeSpec) nodeapi.RouteReport {
		report := nodeapi.RouteReport{IsDistant: member.Region != n.spec.Region, IsVoter: member.Role == shard.RoleVoter}
		if route, err := n.queryRoute(ctx, member.AdminAddress); err == nil && route.ClusterID == n.Cluster.ID && route.Shard == n.spec.Shard {
			report.Route = route
		}
		return report
	})
}

// fenceOrigin restarts a replica that still has origin with storeID, an identity that no
// store has. It then takes part in nothing until a controller makes it adopt one.
func (i *instance) fenceOrigin(origin shard.Origin, storeID string) {
	i.step(func(replica *protocol.Replica) {
		if state := replica.GetStatus().Durable; state.Election != nil && state.Election.Origin.IsSame(&origin) {
			i.stop(lifecycle.RestartWithStore(storeID, &origin, state.Incarnation))
		}
	})
}
