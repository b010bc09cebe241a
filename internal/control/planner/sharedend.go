package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file makes both sides of a split keep the same frames from before its fork (H8). One such frame
// may hold a payment from a slot that has moved to one that has not, of which each side then owns a half.
//
// A side is settled if a log of its present history has the fork, so that none of its voters can return with another end.
// A forced failover of a side that is not must reach the end of the other, or replace the voters of both in one transaction.

// ErrUnsharedEnds reports a recovery that could leave the sides of a split with different transactions from before its fork.
var ErrUnsharedEnds = errors.New("--allow-unshared continues all the same, and a payment in those transactions may then keep one half")

// RecoverySources holds, for each shard that a request recovers by force, the node whose log it continues.
type RecoverySources map[int]string

// GetPartnerRequest returns request as it applies to a shard that it does not name.
func GetPartnerRequest(request adminapi.Request) adminapi.Request {
	if request.To = ""; request.Kind == adminapi.KindRecoverStore {
		request.Kind = adminapi.KindForceFailover
	}
	return request
}

// ChooseRecoverySources returns those of the shards of requestedIDs that request recovers by force, and of the partners that must be recovered with them.
func (v ForkView) ChooseRecoverySources(request adminapi.Request, requestedIDs []int) (sources RecoverySources, partnerIDs []int) {
	sources = RecoverySources{}
	for _, id := range requestedIDs {
		if s := v.findShard(id); !v.LacksSlots(id, request) && (request.Kind != adminapi.KindRecoverStore || NeedsRecovery(s)) {
			if source, err := s.previewRecovery(request); err == nil {
				sources[id] = source
			}
		}
	}
	for count := -1; count < len(sources); {
		count = len(sources)
		for _, pair := range v.listUnsettledPairs(sources) {
			if _, isForced := sources[pair.otherID]; isForced || !v.needsPartner(pair, sources) {
				continue
			}
			if source, err := v.findShard(pair.otherID).previewRecovery(GetPartnerRequest(request)); err == nil {
				sources[pair.otherID], partnerIDs = source, append(partnerIDs, pair.otherID)
			}
		}
	}
	return sources, partnerIDs
}

// previewRecovery leaves the refusals for a missing consent or confirmation to the shard's step.
func (s Shard) previewRecovery(request adminapi.Request) (source string, err error) {
	request.DryRun, request.AcceptDataLoss = true, false
	if primary, isElected := s.FindElectedPrimary(); isElected {
		return "", fmt.Errorf("primary=%s is working", primary)
	}
	plan, err := PlanRecovery(request, s.RestoreFenceEvidence(""), nil)
	return plan.Report.Source, cmp.Or(s.CheckNoHiddenPrimary(), err)
}

// PlanSharedFrames returns, for each shard of sources, what it takes from the other sides of its splits. The error says why the sides of
// one could still differ. With request.AllowUnshared, or in a dry run, that is a warning instead.
func (v ForkView) PlanSharedFrames(request adminapi.Request, sources RecoverySources) (map[int]adminapi.SharedFrames, error) {
	frames, logs := map[int]adminapi.SharedFrames{}, map[int]sideLog{}
	for id, source := range sources {
		frames[id], logs[id] = adminapi.SharedFrames{Group: []int{id}}, v.findShard(id).getSideLog(source)
	}
	pairs := v.listUnsettledPairs(sources)
	for isChanged := true; isChanged; { // A shard passes on what it takes.
		isChanged = false
		for _, pair := range pairs {
			own, start := logs[pair.ownID], v.findShard(pair.ownID).getSideLog(sources[pair.ownID]).history.Last()
			other, isKnown := v.findOtherLog(pair, logs)
			if end, _ := other.findEnd(pair.Split); isKnown && own.mayExtend(pair.Split, other, end) && other.base <= start.Sequence {
				planned := frames[pair.ownID]
				planned.End, planned.Shard = end, pair.otherID
				frames[pair.ownID], logs[pair.ownID], isChanged = planned, own.extend(other, end), true
			}
		}
	}
	var refusals []error
	for _, pair := range pairs {
		planned := frames[pair.ownID]
		err := v.compareEnds(request, pair, sources, logs)
		switch donor := v.findUnusedDonor(pair, logs[pair.ownID]); {
		case err != nil && donor != "" && request.AllowUnshared && !request.DryRun:
			refusals = append(refusals, fmt.Errorf("node=%s of shard=%d has transactions that shard=%d lacks and cannot take while that shard has no primary with the split; "+
				"start more nodes of that shard, or stop this one to give them up", donor, pair.otherID, pair.ownID))
		case err != nil && (request.AllowUnshared || request.DryRun):
			planned.Warnings = append(planned.Warnings, "warning: "+err.Error())
		case err != nil:
			refusals = append(refusals, err)
		}
		frames[pair.ownID] = planned
		if _, isForced := sources[pair.otherID]; isForced && v.needsPartner(pair, sources) {
			joinGroups(frames, pair.ownID, pair.otherID)
		}
	}
	for _, requested := range v.listRequestedSplits() {
		if planned, isForced := frames[requested.Child]; isForced {
			_, isSettled := v.findSettledLog(requested, requested.Source, sources)
			planned.KeepsSource = v.IsAttached(requested.Child) || !isSettled || planned.End.Sequence > 0
			frames[requested.Child] = planned
		}
	}
	if len(refusals) > 0 {
		return frames, JoinErrors(refusals)
	}
	return frames, nil
}

func joinGroups(frames map[int]adminapi.SharedFrames, firstID, secondID int) {
	group := slices.Compact(slices.Sorted(slices.Values(slices.Concat(frames[firstID].Group, frames[secondID].Group))))
	for _, id := range group {
		planned := frames[id]
		planned.Group = group
		frames[id] = planned
	}
}

// compareEnds returns an error unless both sides of pair will have the same frames before its fork. logs has those of sources, with the frames that they take.
func (v ForkView) compareEnds(request adminapi.Request, pair splitPair, sources RecoverySources, logs map[int]sideLog) error {
	other, isKnown := v.findOtherLog(pair, logs)
	ownEnd, _ := logs[pair.ownID].findEnd(pair.Split)
	switch otherEnd, _ := other.findEnd(pair.Split); {
	case isKnown && ownEnd != otherEnd:
		return fmt.Errorf("the transactions from before their split would end at gtid=%s in shard=%d and at gtid=%s in shard=%d, and no reachable log continues one to the other; "+
			"start more nodes of both, or stop node=%s if a later primary has discarded the end of its log; %w", ownEnd, pair.ownID, otherEnd, pair.otherID, sources[pair.ownID], ErrUnsharedEnds)
	case !isKnown && v.needsPartner(pair, sources):
		_, err := v.findShard(pair.otherID).previewRecovery(GetPartnerRequest(request))
		return fmt.Errorf("shard=%d may keep other transactions from before its split than shard=%d; start a node that has the split, or let this command recover that shard too (%w); %w",
			pair.otherID, pair.ownID, cmp.Or(err, errors.New("repeat the command")), ErrUnsharedEnds)
	}
	return nil
}

// findUnusedDonor returns a reachable node of the other side of pair whose log continues own, or "". No consent discards its frames.
func (v ForkView) findUnusedDonor(pair splitPair, own sideLog) string {
	other := v.findShard(pair.otherID)
	for _, node := range other.Layout.ListNodes() {
		log := other.getSideLog(node.ID)
		if end, _ := log.findEnd(pair.Split); other.hasUsableLog(node.ID) && own.mayExtend(pair.Split, log, end) && log.base <= own.history.Last().Sequence {
			return node.ID
		}
	}
	return ""
}

// splitPair is a split whose side ownID is recovered by force.
type splitPair struct {
	split.Split
	ownID, otherID int
}

// listUnsettledPairs returns those whose own side continues a log that is not settled. Any other keeps the end that it has.
func (v ForkView) listUnsettledPairs(sources RecoverySources) (pairs []splitPair) {
	for _, id := range slices.Sorted(maps.Keys(sources)) {
		for _, requested := range v.listRequestedSplits() {
			if requested.Source != id && requested.Child != id {
				continue
			}
			if _, isSettled := v.findSettledLog(requested, id, sources); !isSettled {
				pairs = append(pairs, splitPair{requested, id, requested.Source + requested.Child - id})
			}
		}
	}
	return pairs
}

// needsPartner reports whether voters of the other side could return with another end. They cannot if the own
// log has the committed fork, and no recovery can have taken the other side back.
func (v ForkView) needsPartner(pair splitPair, sources RecoverySources) bool {
	if _, isSettled := v.findSettledLog(pair.Split, pair.otherID, sources); isSettled {
		return false
	}
	_, isForced := sources[pair.otherID]
	other, own := v.findShard(pair.otherID), FindFork(v.findShard(pair.ownID).getSideLog(sources[pair.ownID]).forks, pair.Child)
	isOriginal := other.IsStoreCurrent() && (other.Record.Epoch.IsForked() && pair.otherID == pair.Child || other.Record.Epoch.Generation() < pair.ChildEpoch.Generation())
	return isForced || !isOriginal || own == nil || own.IsImposed || !v.isCommitted(*own)
}

// findOtherLog returns the log that the other side of pair continues, if that is known. logs is that of compareEnds.
func (v ForkView) findOtherLog(pair splitPair, logs map[int]sideLog) (log sideLog, isKnown bool) {
	if log, isForced := logs[pair.otherID]; isForced {
		return log, true
	}
	return v.findSettledLog(pair.Split, pair.otherID, nil)
}

// findSettledLog returns the longest reachable log of the present history of shardID that has the fork of request. For a shard of sources, only that node's counts.
func (v ForkView) findSettledLog(request split.Split, shardID int, sources RecoverySources) (settled sideLog, found bool) {
	s := v.findShard(shardID)
	for _, node := range s.Layout.ListNodes() {
		if source, isForced := sources[shardID]; isForced && node.ID != source || !isForced && !s.hasUsableLog(node.ID) {
			continue
		}
		log := s.getSideLog(node.ID)
		fork := FindFork(log.forks, request.Child)
		isReplaced := !s.Record.Epoch.IsForked() && log.history.Last().Epoch.Generation() < s.Record.Epoch.Generation()
		if fork != nil && !isReplaced && (fork.IsImposed || v.isCommitted(*fork)) && (!found || log.base < settled.base) {
			settled, found = log, true
		}
	}
	return settled, found
}

// isCommitted is false for the fork of a deposed primary, in whose place a later one may have written other frames.
func (v ForkView) isCommitted(fork split.Fork) bool {
	committed := FindFork(v.committedForks, fork.Child)
	return committed != nil && !committed.IsImposed && committed.Last == fork.Last
}

// sideLog is the log of a node of either side.
type sideLog struct {
	history gtid.Set
	// base is the sequence before its first frame, and forks has those that its frames list.
	base  gtid.Sequence
	forks []split.Fork
}

func (s Shard) getSideLog(id string) sideLog {
	status := s.Health[id].Status
	// The status of a node that awaits its recovery's first frame already has the forks that this will impose.
	return sideLog{base: status.LogBase}.extend(sideLog{history: status.History, forks: status.Ownership.ListForks()}, status.History.Last())
}

// findEnd returns the last frame that may precede the fork of request.
func (l sideLog) findEnd(request split.Split) (end gtid.GTID, hasFork bool) {
	if fork := FindFork(l.forks, request.Child); fork != nil {
		return fork.Last, true
	}
	return l.history.Last(), false
}

// mayExtend reports whether l lacks the fork of request, and the frames of other up to end continue it.
func (l sideLog) mayExtend(request split.Split, other sideLog, end gtid.GTID) bool {
	last, hasFork := l.findEnd(request)
	return !hasFork && last.Sequence < end.Sequence && other.history.MayContain(last) && end.Epoch.Generation() < request.ChildEpoch.Generation()
}

// extend returns l with the frames of other up to end.
func (l sideLog) extend(other sideLog, end gtid.GTID) sideLog {
	l.history = other.history.Prefix(end.Sequence)
	l.forks = slices.DeleteFunc(slices.Clone(other.forks), func(fork split.Fork) bool {
		return fork.Last.Sequence > end.Sequence || fork.IsImposed && fork.Last.Sequence == end.Sequence
	})
	return l
}

// findShard returns a shard without nodes if the view lacks shardID.
func (v ForkView) findShard(shardID int) Shard {
	if index := slices.IndexFunc(v.shards, func(s Shard) bool { return s.ID == shardID }); index >= 0 {
		return v.shards[index]
	}
	return Shard{ID: shardID}
}

// listRequestedSplits returns those that have forked, or that a forced failover of their source makes fork.
func (v ForkView) listRequestedSplits() (requests []split.Split) {
	for _, fork := range v.forks {
		requests = append(requests, fork.Split)
	}
	for _, s := range v.shards {
		if state := s.Layout.Split; state != nil && state.Phase == topology.SplitForking && s.IsStoreCurrent() && FindFork(v.forks, s.ID) == nil {
			requests = append(requests, state.Split)
		}
	}
	return requests
}

// DescribeSharedFrames returns the lines of a recovery's plan for frames.
func DescribeSharedFrames(frames adminapi.SharedFrames) (lines []string) {
	if len(frames.Group) > 1 {
		lines = append(lines, fmt.Sprintf("recover shards=%v together, so that they keep the same transactions from before their split", frames.Group))
	}
	if frames.End.Sequence > 0 {
		lines = append(lines, fmt.Sprintf("take the transactions up to gtid=%s from shard %d, which shares them; if that has no primary, it needs a forced failover too", frames.End, frames.Shard))
	}
	return append(lines, frames.Warnings...)
}

// ReopenSplit returns the step that lets the nodes of source, whose forced failover has frames, reach those of child again.
func ReopenSplit(source, child Shard, frames adminapi.SharedFrames) SplitAction {
	if state := child.Layout.Split; frames.End.Sequence == 0 || frames.Shard != child.ID || state == nil || state.Phase != topology.SplitDone {
		return SplitAction{}
	}
	return SplitView{Source: source, Child: child}.editLayout(func(layout *topology.Layout, state *topology.SplitState) {
		state.Phase, layout.Source = topology.SplitForked, &topology.SplitSource{Shard: source.ID, Split: &state.Split}
	})
}
