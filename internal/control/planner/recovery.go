package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/lineage"
)

const (
	// unfencedEpochMargin is skipped, at format version 1, when some voters' promises
	// are unknown, so that the epochs that they may have used are not used again.
	unfencedEpochMargin = gtid.RecoveryEpochGap
	// recoveredVoterCount is how many voters a forced failover aims for.
	recoveredVoterCount = 5
)

// ErrConsentRequired reports a recovery that may lose acknowledged writes.
var ErrConsentRequired = errors.New("bring the voters back with their latest disks, or pass --accept-data-loss")

var errRuleUnmet = errors.New("cannot meet rule")

// RecoveryPlan is the result of a store recovery or a forced failover (S3).
type RecoveryPlan struct {
	// Record lacks a StoreID, and has the Revision of the record that it replaces.
	Record shard.Record
	Layout topology.Layout
	// IsRebuild is true for a plan from PlanRebuild. Marks are then the primary's,
	// with which the store is a mark store at once, even if there are none yet (S7).
	IsRebuild bool
	Marks     shard.Marks
	Report    adminapi.Recovery
	// Target, unless empty, becomes the primary once the shard has one.
	Target string
	// AbandonedRule is the rule in the source's log, if the survivors cannot meet it.
	AbandonedRule durability.Rule
}

// NeedsRecovery reports whether the shard has no usable record, a voter has seen
// a later one, or the last recovery has not produced a primary.
func NeedsRecovery(shard Shard) bool {
	return shard.CheckRecord() != nil || shard.isRecoveryUnfinished() || shard.IsLayoutOutdated() ||
		slices.ContainsFunc(shard.Layout.ListNodes(), shard.contradictsRecord) || slices.ContainsFunc(shard.Layout.ListNodes(), shard.hasUnrecordedHistory) ||
		slices.ContainsFunc(shard.Layout.ListNodes(), shard.followsOtherGroup)
}

// isRecoveryUnfinished reports whether the record is that of a recovery that has not published a primary.
func (s Shard) isRecoveryUnfinished() bool {
	return s.Record.PrimaryEpoch > 0 && s.Record.Primary == ""
}

// contradictsRecord reports whether node is a voter that knows another store,
// or a later state of this one. The record may also have changed since it was read.
func (s Shard) contradictsRecord(node topology.NodeSpec) bool {
	health := s.Health[node.ID]
	seen := health.Status.Durable
	isUnallocated := s.Record.Origin == nil && seen.PromisedEpoch > s.Record.Epoch
	isOtherState := seen.StoreID != s.Record.StoreID || isUnallocated || seen.StoreRevision > s.Record.Revision
	return health.Reachable && node.Role == shard.RoleVoter && seen.StoreID != "" && isOtherState && !MissedRecovery(s, node.ID)
}

// RebindSource returns the shard's record with the present incarnation of its
// recovery source, if that node has taken a new one but still holds exactly
// history. A node that was restored from a backup does so at its first start.
func RebindSource(shardView Shard, history gtid.Set) (shard.Record, bool) {
	record := shardView.Record
	if record.RecoverySource == nil || record.Primary != "" {
		return record, false
	}
	source := *record.RecoverySource
	status := shardView.Health[source.ID].Status
	isRenewed := status.State != shard.StateStarting && status.Durable.StoreID == record.StoreID && status.Durable.Incarnation != source.Incarnation
	source.Incarnation = status.Durable.Incarnation
	record.RecoverySource = &source
	return record, isRenewed && shardView.hasSourceLog(source.ID) && status.History.Equal(history)
}

// MissedRecovery reports whether node id still belongs to the store from before
// the shard's last recovery, and must be made to adopt the present one. A node
// of a later recovery never matches, so a lost store that returns cannot take
// nodes back.
func MissedRecovery(shard Shard, id string) bool {
	health := shard.Health[id]
	seen, conflicting := health.Status.Durable, health.Status.Durable.GetConflictingOrigin()
	switch {
	case !health.Reachable || shard.Restored || seen.StoreID == "" || seen.StoreID == shard.Record.StoreID:
		return false
	case conflicting != nil && shard.compareWithRecord(*conflicting) != lineage.Older:
		return false // Only an operator's recovery chooses between two histories.
	case shard.hasUnrecordedHistory(shard.Layout.Nodes[id]) || seen.GetSupersedingEpoch().Generation() > shard.Record.Epoch.Generation():
		return false // It is the store that has missed a recovery.
	}
	return max(seen.PromisedEpoch, health.Status.History.Last().Epoch) < shard.Layout.RecoveryEpoch || shard.hasEarlierOrigin(id) || shard.missedRebuild(id)
}

// hasEarlierOrigin reports whether node id has, or has fenced itself with, an origin from before the record's
// generation. Its epochs do not tell: a stream from the present primary raises them.
func (s Shard) hasEarlierOrigin(id string) bool {
	seen := s.Health[id].Status.Durable
	isEarlier := seen.GetSupersedingEpoch() != 0 || seen.Election != nil && s.compareWithRecord(seen.Election.Origin) == lineage.Older
	return isEarlier && seen.PromisedEpoch.Generation() <= s.Record.Epoch.Generation()
}

// KeepEvidence returns the status of a fenced node, with what it knew before
// about the writes that may be lost. Fencing restarts the replica, which forgets that.
func KeepEvidence(fenced, before shard.Status) shard.Status {
	fenced.CurrentAt, fenced.ReplicaStartedAt, fenced.Commit = before.CurrentAt, before.ReplicaStartedAt, max(fenced.Commit, before.Commit)
	fenced.Membership, fenced.Durable.Election = before.Membership, before.Durable.Election
	// Frames that arrived before the fence may change the membership, so such a node is part of no fenced quorum.
	if fenced.Inherited = nil; fenced.History.Last() == before.History.Last() {
		fenced.Inherited = append(slices.Clip(before.Inherited), before.Durable.Incarnation)
	}
	fenced.Role, fenced.Primary, fenced.Children = before.Role, before.Primary, before.Children
	return fenced
}

// PlanRecovery returns a record that makes an ordinary failover continue from
// the most advanced reachable node. The plan may be stored only if Health holds
// the replies of nodes that have adopted the new store identity; from ordinary
// reports it is a preview. marks, which may be nil, are those in the store.
func PlanRecovery(request adminapi.Request, shardView Shard, marks shard.Marks) (RecoveryPlan, error) {
	shardView, err := shardView.acceptErrantLog(request.To)
	if err := cmp.Or(err, shardView.checkRestoreTargets(), shardView.checkEmptySource(request), shardView.checkLogsKnown(), shardView.checkSingleHistory()); err != nil {
		return RecoveryPlan{}, err
	}
	shardView.Layout = shardView.cloneCurrentLayout()
	source, found := shardView.findMostAdvanced()
	if err := cmp.Or(shardView.CheckUnrecordedMembers(), shardView.checkUnlistedLogs(source.ID), shardView.checkErrantLogs(source.ID)); err != nil {
		return RecoveryPlan{}, err
	}
	if !found {
		return RecoveryPlan{}, errors.New("no node with a usable log is reachable")
	}
	status := shardView.Health[source.ID].Status
	plan := RecoveryPlan{Report: shardView.assessLoss(source.ID, marks)}
	if plan.Target, err = shardView.chooseRecoveryTarget(request, source); err != nil {
		return plan, err
	}
	plan.Report.Revocation = shardView.assessRevocation(plan.Report, request.ConfirmStopped)
	epoch, format := shardView.Record.Epoch, shardView.Layout.FormatVersion
	for _, health := range shardView.Health {
		epoch = max(epoch, health.getLatestKnownEpoch(), health.Status.History.Last().Epoch)
		format = max(format, health.Status.Durable.FormatVersion)
	}
	if risk := describeRisk(plan.Report); risk != "" {
		epoch += unfencedEpochMargin
		if !request.AcceptDataLoss && !request.DryRun {
			return plan, fmt.Errorf("%s: %w", risk, ErrConsentRequired)
		}
	}
	if epoch++; format >= shard.FormatVersion2 {
		epoch = epoch.NextGeneration()
	}

	shardView.restoreExclusions(&shardView.Layout, source.ID)
	if request.Rule != "" {
		shardView.Layout.Rule = request.Rule
	} else if rule := shardView.getLoggedRule(source.ID); rule != "" && rule != shardView.Layout.Rule {
		switch err := shardView.checkRuleIsMet(rule, source, plan.Target); {
		case err == nil:
			shardView.Layout.Rule = rule
		case request.AcceptDataLoss || request.DryRun:
			plan.AbandonedRule = rule
		default:
			return plan, fmt.Errorf("%w; --accept-data-loss changes to rule=%s", err, shardView.Layout.Rule)
		}
	}
	plan.Record = shard.Record{
		Revision: shardView.Record.Revision, Epoch: epoch, PrimaryEpoch: epoch,
		Configuration:  durability.Configuration{Rule: shardView.Layout.Rule},
		RecoverySource: &durability.Member{ID: source.ID, Incarnation: status.Durable.Incarnation, Zone: source.Zone, Region: source.Region},
	}
	if format >= shard.FormatVersion6 {
		plan.Record.ReplacedEpochs = shardView.listKnownHistories()
	}
	shardView.Record, shardView.Layout = plan.Record, shardView.Layout.Clone()
	for id, node := range shardView.Layout.Nodes {
		if !shardView.Health[id].Reachable {
			shardView.Layout.MarkUnfenced(node)
		}
	}
	if err := shardView.checkRuleIsMet(shardView.Layout.Rule, source, plan.Target); err != nil {
		if revocationErr := checkRevocation(plan.Report.Revocation); revocationErr != nil {
			err = fmt.Errorf("%w; besides, %w", err, revocationErr)
		}
		return plan, err
	}
	// A preview without consent describes this refusal, beside the writes that may be lost.
	if err := checkRevocation(plan.Report.Revocation); err != nil && request.AcceptDataLoss {
		return plan, err
	}
	if err := shardView.replaceVoters(source, plan.Target); err != nil {
		return plan, err
	}
	if request.Kind == adminapi.KindFailoverRegion {
		shardView.Layout.PrimaryRegion = request.Region
	}
	shardView.Layout.RecoveryEpoch, shardView.Layout.FormatVersion, shardView.Layout.Paused = epoch, format, false
	plan.Layout = buildTree(shardView, func(id string) bool { return shardView.Health[id].Reachable })
	return plan, nil
}

// hasUsableLog reports whether id answers and holds a prefix of the history.
// A node that fetches a snapshot beside its storage does, and fencing ends that transfer.
func (s Shard) hasUsableLog(id string) bool {
	health := s.Health[id]
	return health.Reachable && !health.Status.Durable.Errant && !health.Status.LacksStorage()
}

// hasSourceLog reports whether a recovery can continue from the log of id. An abandoned
// log may be the last that holds the writes from before the failover that abandoned it.
func (s Shard) hasSourceLog(id string) bool {
	health := s.Health[id]
	return s.hasUsableLog(id) || health.Reachable && health.Status.HasAbandonedLog() && !health.Status.LacksStorage()
}

// findMostAdvanced prefers a voter among equal logs. A node that has not caught up
// since it started may be errant, and is ignored if the others hold every write.
func (s Shard) findMostAdvanced() (best topology.NodeSpec, found bool) {
	isUnverified := func(node topology.NodeSpec) bool { return !s.Health[node.ID].Status.HasCaughtUp() }
	candidates := s.selectNodes(func(node topology.NodeSpec) bool { return s.hasSourceLog(node.ID) })
	if missing, restarted := s.listUnprovenVoters(); len(missing)+len(restarted) == 0 {
		candidates = slices.DeleteFunc(candidates, isUnverified)
	}
	for _, node := range candidates {
		order := s.Health[node.ID].Status.History.Last().Compare(s.Health[best.ID].Status.History.Last())
		if !found || order > 0 || order == 0 && node.Promotable && !best.Promotable {
			best, found = node, true
		}
	}
	return best, found
}

// checkRuleIsMet returns the error of replaceVoters under rule, with the remedy for a rule that the survivors cannot meet.
func (s Shard) checkRuleIsMet(rule durability.Rule, source topology.NodeSpec, target string) error {
	tryRule := func(rule durability.Rule) error {
		trial := s
		trial.Layout = s.Layout.Clone()
		trial.Layout.Rule = rule
		return trial.replaceVoters(source, target)
	}
	switch err := tryRule(rule); {
	case !errors.Is(err, errRuleUnmet):
		return err
	case tryRule(durability.Majority) == nil:
		return fmt.Errorf("%w; to replace the rule, repeat with `--rule %s`", err, durability.Majority)
	default:
		return fmt.Errorf("%w; start an empty node in another zone, with `cascade add-node NODE --no-wait` if it is new, "+
			"or with a new id in the controllers' cluster file if the store is lost or restored", err)
	}
}

// replaceVoters makes readers of the unreachable voters and a voter of source.
// If the voters then cannot commit, or target is not one of them, it promotes
// the nodes nearest to target or source.
func (s *Shard) replaceVoters(source topology.NodeSpec, target string) error {
	anchor, isMember := s.Layout.Nodes[cmp.Or(target, source.ID)]
	if !isMember || anchor.ID != source.ID && !s.hasUsableLog(anchor.ID) {
		return fmt.Errorf("target=%s is not a reachable node of this shard with a usable log", target)
	}
	for _, node := range s.Layout.ListNodes() {
		if node.Role == shard.RoleVoter && !s.Health[node.ID].Reachable {
			setRole(s.Layout, node, shard.RoleReader)
		}
	}
	s.Layout.PreferredPrimary = anchor.ID
	listVoters := func() []topology.NodeSpec { return s.selectNodes(belongsInAckSet) }
	isRelocating := anchor.Role != shard.RoleVoter || !s.canMeetRule(listVoters())
	for _, node := range []topology.NodeSpec{source, anchor} {
		if !belongsInAckSet(node) || node.ID == target {
			node.Drained = false
			if node.ID == target { // The operator's choice overrides never_primary.
				node.Promotable, node.NeverPrimary = true, false
			}
			setRole(s.Layout, node, shard.RoleVoter)
		}
	}

	for isRelocating {
		voters := listVoters()
		candidates := s.selectNodes(func(node topology.NodeSpec) bool {
			return !belongsInAckSet(node) && !node.Drained && s.hasUsableLog(node.ID)
		})
		isSufficient := s.canMeetRule(voters)
		if len(candidates) == 0 && !isSufficient {
			return fmt.Errorf("the reachable nodes=%v %w=%s", listIDs(voters), errRuleUnmet, s.Layout.Rule)
		}
		if isSufficient {
			candidates = slices.DeleteFunc(candidates, func(node topology.NodeSpec) bool { return node.Region != anchor.Region })
			if len(candidates) == 0 || len(voters) >= recoveredVoterCount {
				break
			}
		}
		setRole(s.Layout, slices.MinFunc(candidates, func(a, b topology.NodeSpec) int {
			return cmp.Compare(s.getPromotionCost(a, anchor, voters), s.getPromotionCost(b, anchor, voters))
		}), shard.RoleVoter)
	}
	return nil
}

// getPromotionCost prefers anchor's region unless that leaves the rule unmet,
// then the zone with the fewest voters, then readers, so that relays keep their job.
func (s Shard) getPromotionCost(candidate, anchor topology.NodeSpec, voters []topology.NodeSpec) int {
	const unmetRuleCost, remoteCost, zoneCost = 1 << 20, 1 << 10, 2
	cost := 0
	if len(voters)+1 >= s.MinAckSetSize && !s.canMeetRule(append(slices.Clone(voters), candidate)) {
		cost += unmetRuleCost
	}
	if candidate.Region != anchor.Region {
		cost += remoteCost
	}
	for _, voter := range voters {
		if voter.Region == candidate.Region && voter.Zone == candidate.Zone {
			cost += zoneCost
		}
	}
	if candidate.Role == shard.RoleRelay {
		cost++
	}
	return cost
}

// buildRecoveryStages makes target, if there is one, the primary of a recovered shard.
func buildRecoveryStages(target string, getCost successorCost) []Stage {
	if target == "" {
		return nil
	}
	return []Stage{
		{describePending: waitForNodes(matchNode(target), Shard.describePendingNode)},
		buildSwitchover(target, adminapi.Step{}, getCost),
	}
}

// BuildAdoption returns the request that makes node id, which has missed a recovery, adopt the store and pass the recovery on.
func BuildAdoption(shardView Shard, id string) nodeapi.AdoptStoreRequest {
	request := nodeapi.AdoptStoreRequest{StoreID: shardView.Record.StoreID, Origin: shardView.Record.Origin}
	if shardView.Health[id].Status.CheckFormat(id, shard.FormatVersion5) == nil {
		request.SignedRecovery = shardView.SignedRecovery
	}
	return request
}
