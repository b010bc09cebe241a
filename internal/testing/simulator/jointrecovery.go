package simulator

import (
	"cmp"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// groupMember is a shard that one request recovers, with its step.
type groupMember struct {
	*controller
	request   adminapi.Request
	operation *operation
}

// fencedShard is a shard whose survivors are fenced, and have logs that end at survivorEnds.
type fencedShard struct {
	planner.Shard
	plan         planner.RecoveryPlan
	survivorEnds []gtid.Position
}

// listGroup returns the shard and the partners that request recovers with it, or the planner's refusal.
func (c *controller) listGroup(request adminapi.Request) ([]*groupMember, error) {
	members := []*groupMember{{controller: c, request: request}}
	if !c.hasSplits() {
		return members, nil
	}
	cluster := c.clusterShard.cluster
	view := cluster.observeForks()
	sources, partnerIDs := view.ChooseRecoverySources(request, []int{c.clusterShard.shardIndex})
	for _, id := range partnerIDs {
		members = append(members, &groupMember{controller: cluster.shards[id].controller, request: planner.GetPartnerRequest(request)})
	}
	_, err := view.PlanSharedFrames(request, sources)
	if err != nil {
		cluster.statistics["refused_unshared_ends"]++
	}
	return members, err
}

// keepGroupForks settles the splits of members, and gives each plan of group its forks, as package controller does.
func (c *controller) keepGroupForks(members []*groupMember, group []fencedShard) error {
	if !c.hasSplits() {
		return nil
	}
	cluster, sources := c.clusterShard.cluster, planner.RecoverySources{}
	var views []planner.Shard
	for _, s := range cluster.shards {
		views = append(views, s.observeOwnShard())
	}
	var forks []split.Fork
	for index, m := range members {
		id := m.clusterShard.shardIndex
		views[id].Health, sources[id], forks = group[index].Health, group[index].plan.Report.Source, planner.MergeForks(forks, m.operation.step.Forks)
	}
	view := planner.NewForkView(views, cluster.slots.InitialShardCount).AddForks(forks)
	frames, err := view.PlanSharedFrames(members[0].request, sources)
	if err != nil {
		return err
	}
	forks = view.ListForks()
	for _, sp := range cluster.splits {
		if _, isForced := sources[sp.request.Source]; !isForced {
			continue
		}
		source, child := views[sp.request.Source], views[sp.request.Child]
		if layout := cmp.Or(planner.SettleSplit(source, child, planner.FindFork(forks, child.ID)).Layout, planner.ReopenSplit(source, child, frames[source.ID]).Layout); layout != nil {
			if sp.writeLayout(*layout); layout.Split.Fork != nil {
				forks = planner.MergeForks(forks, []split.Fork{*layout.Split.Fork})
			}
		}
	}
	for index, m := range members {
		id := m.clusterShard.shardIndex
		group[index].plan.KeepForks(id, planner.SelectForksOf(forks, id), frames[id])
		m.recordSharedFrames(frames[id], m.request)
	}
	return nil
}

func (s *simulation) recordSharedFrames(frames adminapi.SharedFrames, request adminapi.Request) {
	statistics, lines := s.clusterShard.cluster.statistics, planner.DescribeSharedFrames(frames)
	if len(lines) > 0 {
		s.tracef("operator", "%v", lines)
	}
	if len(frames.Group) > 1 {
		statistics["joint_recovery"]++
	}
	if frames.End.Sequence > 0 && frames.Shard < s.clusterShard.shardIndex {
		statistics["shared_frames_of_source"]++
	} else if frames.End.Sequence > 0 {
		statistics["shared_frames_of_child"]++
	}
	if request.AllowUnshared && slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "may then keep one half") }) {
		s.clusterShard.hasGapWarning = true
		statistics["allowed_unshared_ends"]++
	}
}
