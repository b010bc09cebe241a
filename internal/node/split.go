package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/peer"
	"example.com/cascade/internal/replication/protocol"
)

// This file connects the nodes of a split's source and child, which know each other from their routes.

const (
	// splitTimeout bounds the wait for a fork or an abort to commit.
	splitTimeout      = 5 * time.Second
	splitPollInterval = 2 * time.Millisecond
)

type splitRequester func(*protocol.Replica, split.Split) (*split.Result, error)

func (h *Host) registerSplits(mux *http.ServeMux) {
	mux.Handle("POST "+nodeapi.ForkPath, h.handleSplitRequest((*protocol.Replica).RequestFork))
	mux.Handle("POST "+nodeapi.AbortSplitPath, h.handleSplitRequest((*protocol.Replica).RequestSplitAbort))
}

// checkSplitSlots rejects slots that this shard has never owned. The log knows only of forks, and not the first slot map.
func (h *Host) checkSplitSlots(request split.Split) error {
	slots := h.getSlots()
	if slots == nil {
		return errOpening
	}
	foreign := hashslot.CollectRanges(func(slot int) bool {
		return request.Slots.Contains(slot) && !slices.Contains(slots.ListOwners(slot), h.spec.Shard)
	})
	if len(foreign) > 0 {
		return fmt.Errorf("shard=%d does not own slots=%s", h.spec.Shard, foreign)
	}
	return nil
}

func (h *Host) handleSplitRequest(requestChange splitRequester) http.Handler {
	return jsonhttp.Handle(func(request *http.Request) (split.Result, error) {
		body, err := jsonhttp.Decode[split.Split](request)
		if err != nil {
			return split.Result{}, err
		}
		if err := cmp.Or(body.Validate(), h.checkSplitSlots(body)); err != nil {
			return split.Result{}, jsonhttp.Errorf(http.StatusBadRequest, "%v", err)
		}
		result, err := h.waitForSplitResult(request.Context(), body, requestChange)
		if err != nil {
			return split.Result{}, jsonhttp.Errorf(http.StatusConflict, "%v", err)
		}
		return *result, nil
	})
}

func (h *Host) waitForSplitResult(ctx context.Context, request split.Split, requestChange splitRequester) (result *split.Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	for isWaiting := true; isWaiting; isWaiting = wakeup.Sleep(ctx, splitPollInterval) {
		err = errOpening
		if r := h.runtime.Load(); r != nil {
			r.step(func(replica *protocol.Replica) { result, err = requestChange(replica, request) })
		}
		if result != nil || err != nil {
			return result, err
		}
	}
	return nil, fmt.Errorf("split=%s has no known result yet: %w", request.ID, ctx.Err())
}

// getSourceRoute returns the route and the number of the shard that this one follows, or nil.
func (h *Host) getSourceRoute() (*topology.ShardRoute, int) {
	if routes := h.routes.Load(); routes != nil && h.spec.Shard < len(routes.Shards) {
		if source := routes.Shards[h.spec.Shard].Source; source != nil && source.Shard < h.spec.Shard {
			return &routes.Shards[source.Shard], source.Shard
		}
	}
	return nil, 0
}

// listSourceNodes returns the members of the shard that this one follows, if any.
func (h *Host) listSourceNodes() []topology.NodeSpec {
	if route, _ := h.getSourceRoute(); route != nil {
		return route.Nodes
	}
	return nil
}

// listChildShards returns the shards that follow this one by routes, which may be nil.
func (h *Host) listChildShards(routes *topology.Routes) (children []int) {
	for child := h.spec.Shard + 1; routes != nil && child < len(routes.Shards); child++ {
		if source := routes.Shards[child].Source; source != nil && source.Shard == h.spec.Shard {
			children = append(children, child)
		}
	}
	return children
}

// isChildNode reports whether certificate, which has the name id, is a valid one of a node that follows this shard.
func (h *Host) isChildNode(id string, certificate network.Certificate) bool {
	routes := h.routes.Load()
	for _, child := range h.listChildShards(routes) {
		if _, found := routes.Shards[child].FindNode(id); found {
			return routes.Shards[child].Admissions[id].Accepts(certificate)
		}
	}
	return false
}

// relative is a node on the other side of an unfinished split.
type relative struct {
	topology.NodeSpec
	shard     int
	admission network.Admission
}

func (h *Host) listRelatives() (relatives []relative) {
	routes := h.routes.Load()
	shards := h.listChildShards(routes)
	if route, source := h.getSourceRoute(); route != nil && source < len(routes.Shards) {
		shards = append(shards, source)
	}
	for _, shardID := range shards {
		for _, node := range routes.Shards[shardID].Nodes {
			relatives = append(relatives, relative{node, shardID, routes.Shards[shardID].Admissions[node.ID]})
		}
	}
	return relatives
}

func (h *Host) addSplitPeers(peers map[string]peer.Peer) {
	for _, node := range h.listRelatives() {
		if _, isMember := peers[node.ID]; !isMember {
			peers[node.ID] = peer.Peer{Address: node.PeerAddress, Zone: node.Zone, Region: node.Region, Admission: node.admission, IsRelative: true, Shard: node.shard}
		}
	}
}

// addSplitPlan fills in what the routes say of the shard's unfinished splits.
func (h *Host) addSplitPlan(plan *shard.Plan) {
	plan.Children = h.listChildShards(h.routes.Load())
	if route, _ := h.getSourceRoute(); route != nil {
		plan.SourcePrimary = route.Primary
	}
	for _, node := range h.listRelatives() {
		plan.SplitPeers = append(plan.SplitPeers, shard.Peer{ID: node.ID, Role: node.Role, Zone: node.Zone, Region: node.Region, Drained: node.Drained})
	}
}

// getMaintenanceProgress is getProgress, except that a log which has taken half of the room that it could still use is kept for no child.
func (r *ReplicaRuntime) getMaintenanceProgress() shard.Progress {
	progress := r.getProgress()
	progress.KeepsLogForChild = progress.KeepsLogForChild && uint64(r.log.Size()) < r.host.diskReport.get().AvailableBytes
	return progress
}

// getChildLimit implements snapshot.DonorOptions.GetChildLimit.
func (r *ReplicaRuntime) getChildLimit(shardText string) (limit gtid.Sequence, isChild bool) {
	for _, child := range r.host.listChildShards(r.host.routes.Load()) {
		if strconv.Itoa(child) != shardText {
			continue
		}
		if fork := r.getProgress().Ownership.FindFork(child); fork != nil {
			return fork.Last.Sequence, true
		}
		return math.MaxUint64, true
	}
	return 0, false
}

// ProposeFork implements executor.Replicator.
func (r *ReplicaRuntime) ProposeFork(epoch gtid.Epoch, first gtid.Sequence, refusal error) error {
	err := shard.ErrNotPrimary
	r.step(func(replica *protocol.Replica) { err = replica.ProposeFork(epoch, first, refusal) })
	return err
}
