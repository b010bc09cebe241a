package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// adoptTimeout allows for a node to sync its log and its state.
const adoptTimeout = 10 * time.Second

const storedRecordDetail = "the shard has its new record"

// observeConfiguredNodes polls the nodes of the cluster file that shards lack, and adds them where the store is an old copy.
// It also gives shards the store's operations.
func (c *controller) observeConfiguredNodes(ctx context.Context, current phase, shards ...planner.Shard) []planner.Shard {
	unlisted, operations := make(fleet), c.operations.listAll()
	for index, shard := range shards {
		shards[index].Operations = operations
		if shard.Exists() {
			unlisted[shard.ID] = c.fleet.selectUnlistedNodes(shard)
		}
	}
	if len(unlisted) == 0 {
		return shards
	}
	if current == phasePlanning {
		c.unlistedObserver.pollUnreachable(ctx, unlisted)
	}
	for _, observed := range c.unlistedObserver.observe(ctx, unlisted, maxHealthAge) {
		index := slices.IndexFunc(shards, func(shard planner.Shard) bool { return shard.ID == observed.ID })
		shards[index] = shards[index].ExtendOldCopy(observed)
	}
	return shards
}

func (c *controller) planRecovery(ctx context.Context, request adminapi.Request, step *adminapi.Step, shard planner.Shard) error {
	primary, isElected := shard.FindElectedPrimary()
	isForced := request.Kind == adminapi.KindForceFailover
	if request.Kind == adminapi.KindFailoverRegion {
		if err := shard.CheckRegionFailover(request); err != nil {
			return err
		}
		isForced = !isElected // A shard that has kept a primary needs at most its record.
	}
	switch {
	case !isForced && !planner.NeedsRecovery(shard):
		step.State = adminapi.StateSucceeded
		return shard.CheckUnrecordedMembers()
	case !isForced && isElected:
		_, err := buildRebuild(step, shard, primary)
		return err
	case isForced && (isElected || shard.IsWritable()):
		return fmt.Errorf("primary=%s is working; use `cascade switchover`", cmp.Or(primary, shard.Record.Primary))
	case isForced && !request.AcceptDataLoss && !request.DryRun:
		return fmt.Errorf("acknowledged writes may be lost, which --dry-run previews: %w", planner.ErrConsentRequired)
	}
	recordStoreID(step, shard)
	if err := shard.CheckNoRunningRecovery(); err != nil && !request.DryRun {
		return err
	}
	_, err := c.buildRecovery(ctx, request, step, shard.RestoreFenceEvidence(""))
	return cmp.Or(shard.CheckNoHiddenPrimary(), err)
}

// recordStoreID gives step the identity of the record that its recovery replaces.
func recordStoreID(step *adminapi.Step, shard planner.Shard) {
	if shard.IsStoreCurrent() {
		step.StoreID = shard.Record.StoreID
	} else {
		step.UnconfirmedStoreID = shard.Record.StoreID
	}
}

// buildRebuild plans the recovery of a working shard's record, and describes it in step.
func buildRebuild(step *adminapi.Step, shard planner.Shard, primary string) (planner.RecoveryPlan, error) {
	plan, err := planner.PlanRebuild(shard, primary)
	if err == nil {
		step.Recovery, step.Changes = nil, planner.DescribeRebuild(shard, plan)
	}
	return plan, err
}

// buildRecovery plans a recovery that fences the nodes, and describes it in step.
func (c *controller) buildRecovery(ctx context.Context, request adminapi.Request, step *adminapi.Step, shard planner.Shard) (planner.RecoveryPlan, error) {
	// Marks only sharpen the report, so a failed read is no reason to stop.
	marks, _ := c.store.ReadMarks(ctx, shard.ID)
	if request.Shard != nil && *request.Shard != shard.ID {
		request = planner.GetPartnerRequest(request)
	}
	plan, err := planner.PlanRecovery(request, shard, marks)
	if err == nil {
		step.Recovery, step.Changes, step.Successor = &plan.Report, append(planner.DescribeRecovery(shard, plan), planner.DescribeSharedFrames(step.SharedFrames)...), plan.Target
	}
	return plan, err
}

// recoverShard leaves a shard running if its voters have a primary, or had one
// when the step was planned. It fences any other.
func (t *task) recoverShard(ctx context.Context, shard planner.Shard) (string, error) {
	storeID, err := t.allocateStoreID(ctx)
	if err != nil {
		return planner.DescribeRetry(err), nil
	}
	if t.step.WithdrawsChild {
		return t.withdrawChild(ctx, shard, storeID)
	}
	if shard.MayHaveLostFormatHold() {
		if err := t.restoreFormatHold(ctx); err != nil {
			return planner.DescribeRetry(err), nil
		}
	}
	if !hasRecordOf(shard, storeID) {
		shard = t.observeConfiguredNodes(ctx, phaseApplying, shard)[0]
	}
	_, isElected := shard.FindElectedPrimary()
	if t.step.Recovery == nil || isElected && t.request.Kind != adminapi.KindForceFailover && !hasRecordOf(shard, storeID) {
		return t.rebuildRecord(ctx, shard, storeID)
	}
	return t.forceRecovery(ctx, shard, storeID)
}

// hasRecordOf reports whether the operation that allocated storeID has stored shard's record.
func hasRecordOf(shard planner.Shard, storeID string) bool {
	return strings.HasPrefix(shard.Record.StoreID, storeID)
}

// rebuildRecord stores what the voters have decided, and then makes every
// reachable node adopt the store (S7).
func (t *task) rebuildRecord(ctx context.Context, shard planner.Shard, storeID string) (string, error) {
	if hasRecordOf(shard, storeID) {
		// A node without storage cannot adopt before its snapshot ends. The monitor tells it then, like a node that was down.
		adopters := shard
		adopters.Health = maps.Clone(shard.Health)
		maps.DeleteFunc(adopters.Health, func(_ string, health planner.Health) bool { return health.Status.LacksStorage() })
		return cmp.Or(describePendingAdoption(adopters, t.adoptOnAllNodes(ctx, adopters, newAdoption(shard))), shard.DescribeOutage()), nil
	}
	primary, isElected := shard.FindElectedPrimary()
	if !isElected || shard.IsChangingAckSet(primary) {
		return "the voters have not settled on a primary and an ack set", nil
	}
	plan, err := buildRebuild(&t.step, shard, primary)
	if err != nil {
		return "", err
	}
	plan.KeepForks(shard.ID, t.step.Forks, t.step.SharedFrames)
	return t.storePlan(ctx, plan, shard.NumberRebuild(storeID, time.Now())), nil
}

func (t *task) storePlan(ctx context.Context, plan planner.RecoveryPlan, storeID string) (pending string) {
	t.publish()
	plan.Record.StoreID = storeID
	err := t.store.ReplaceShard(ctx, t.step.Shard, plan.Record, plan.Layout)
	if err == nil && plan.IsRebuild {
		err = t.store.RaiseMarks(ctx, t.step.Shard, shard.StoredMarks{StoreID: storeID, Marks: plan.Marks})
	}
	if err == nil {
		t.groupInCharge.Store(&t.group) // Until the next poll confirms it.
	}
	return cmp.Or(planner.DescribeRetry(err), storedRecordDetail)
}

// forceRecovery fences every reachable node, and then writes a record whose
// epoch is above all their promises (S3). An ordinary election does the rest.
func (t *task) forceRecovery(ctx context.Context, shard planner.Shard, storeID string) (string, error) {
	if hasRecordOf(shard, storeID) {
		return t.awaitFailover(ctx, shard), nil
	}
	var ready *fencedShard
	defer func() { t.fenced.set(t.step.Shard, ready) }()
	pendingProbe, probeErr := t.probeHiddenPrimaries(ctx, shard)
	shard, err := t.observeShard(ctx) // The probes can take seconds.
	if err != nil || hasRecordOf(shard, storeID) {
		return cmp.Or(planner.DescribeRetry(err), storedRecordDetail), nil
	}
	shard = t.observeConfiguredNodes(ctx, phaseApplying, shard)[0]
	if primary, isElected := shard.FindElectedPrimary(); isElected {
		return "", fmt.Errorf("primary=%s is working again, so no failover is forced", primary)
	}
	if err := cmp.Or(t.checkNotRepeated(shard, storeID), shard.CheckNoHiddenPrimary(), probeErr); err != nil {
		return "", err
	}
	shard = shard.RestoreFenceEvidence(storeID)
	// Fencing stops a working primary, so check first that the recovery can succeed.
	if _, pending, err := t.reviseRecovery(ctx, shard); pending != "" || pendingProbe != "" || err != nil {
		return cmp.Or(pending, pendingProbe), err
	}
	const fencedNotice = "the other nodes are fenced, and stay so until a recovery succeeds"
	fenced := t.adoptOnAllNodes(ctx, shard, nodeapi.AdoptStoreRequest{StoreID: storeID})
	plan, pending, err := t.reviseRecovery(ctx, fenced)
	if err != nil {
		if pending = describePendingAdoption(shard, fenced); pending == "" {
			return "", fmt.Errorf("%s: %w", fencedNotice, err)
		}
	}
	if pending != "" {
		return pending + "; " + fencedNotice, nil
	}
	ready = &fencedShard{fenced, plan, t.step.Forks}
	t.fenced.set(shard.ID, ready)
	t.publish()
	if err := t.storeGroup(ctx, storeID); err != nil {
		return planner.DescribeRetry(err) + "; " + fencedNotice, nil
	}
	return storedRecordDetail, nil
}

// checkNotRepeated refuses a recovery that may come from a restored copy of the store, or that another one has preceded.
func (t *task) checkNotRepeated(shard planner.Shard, storeID string) error {
	switch hadRecord := t.step.StoreID != ""; {
	case hadRecord && !shard.IsStoreCurrent(), shard.HasFollowerOf(storeID):
		return errors.New("the store is an old copy, so this operation may already have ended; run `cascade recover-store`")
	case shard.IsStoreCurrent() && shard.Record.StoreID != cmp.Or(t.step.StoreID, t.step.UnconfirmedStoreID):
		return fmt.Errorf("%w: an overlapping recovery; repeat the command only if `cascade status` shows no primary", planner.ErrSuperseded)
	case !hadRecord && t.request.AcceptDataLoss && t.startedAt.Before(t.createdAt):
		// Without a record, no node sees a cancellation. A restore of the embedded store restarts every controller.
		return fmt.Errorf("controller=%s started after this operation, and cannot tell whether the store is an old copy; repeat the command", t.self.ID)
	case t.member == nil && t.request.AcceptDataLoss && !t.store.HasWatchedSince(operationsPrefix, t.sequence):
		// A restore of an external store restarts no controller, but interrupts every watch.
		return fmt.Errorf("controller=%s lost its connection to the store during this operation, and cannot tell whether the store is an old copy; repeat the command", t.self.ID)
	}
	return nil
}

// reviseRecovery plans the step's recovery again. It leaves the step unchanged, and says
// what it waits for, while the result would keep less than the step has promised.
func (t *task) reviseRecovery(ctx context.Context, shard planner.Shard) (plan planner.RecoveryPlan, pending string, err error) {
	revised := t.step
	shard.AcceptedRecovery = *t.step.Recovery
	if plan, err = t.buildRecovery(ctx, t.request, &revised, shard); errors.Is(err, planner.ErrLogUnknown) {
		return plan, err.Error(), nil
	} else if err != nil {
		return plan, "", err
	}
	if pending = planner.DescribeShortfall(*t.step.Recovery, plan.Report); pending == "" {
		t.step = revised
	}
	return plan, pending, nil
}

// awaitFailover returns what keeps a recovered shard from having a working primary.
func (t *task) awaitFailover(ctx context.Context, shard planner.Shard) string {
	if record, isChanged := planner.RebindSource(shard, t.step.Recovery.History); isChanged {
		if _, err := t.store.SwapShard(ctx, shard.ID, record); err != nil {
			return planner.DescribeRetry(err)
		}
	}
	return shard.DescribeOutage()
}

// newAdoption returns the request to adopt the store that holds shard's record.
func newAdoption(shard planner.Shard) nodeapi.AdoptStoreRequest {
	return nodeapi.AdoptStoreRequest{StoreID: shard.Record.StoreID, Origin: shard.Record.Origin}
}

// adoptOnAllNodes returns shard with only the nodes that adopted the store as
// reachable, each with the log that it had afterwards.
func (t *task) adoptOnAllNodes(ctx context.Context, shard planner.Shard, request nodeapi.AdoptStoreRequest) planner.Shard {
	fenced := maps.Clone(shard.Health)
	var mutex sync.Mutex
	var group sync.WaitGroup
	for id, health := range shard.Health {
		if !health.Reachable {
			continue
		}
		group.Go(func() {
			status, err := t.adoptStore(ctx, shard.Layout.Nodes[id], request)
			if health.Reachable = err == nil; health.Reachable {
				status.Status = planner.KeepEvidence(status.Status, health.Status.Status)
				status.Build = health.Status.Build // Only the reply to a poll has it.
				health.Status = status
			}
			mutex.Lock()
			defer mutex.Unlock()
			fenced[id] = health
		})
	}
	group.Wait()
	shard.Health = fenced
	return shard
}

// describePendingAdoption names a reachable node of shard that adopted, a result of adoptOnAllNodes, lacks, or returns "".
func describePendingAdoption(shard, adopted planner.Shard) string {
	for id, health := range shard.Health {
		if health.Reachable && !adopted.Health[id].Reachable {
			return id + " has not adopted the store"
		}
	}
	return ""
}

func (c *controller) adoptStore(ctx context.Context, node topology.NodeSpec, request nodeapi.AdoptStoreRequest) (nodeapi.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, adoptTimeout)
	defer cancel()
	status, err := c.nodes.AdoptStore(ctx, node.AdminAddress, request)
	if err == nil {
		err = c.observer.checkIdentity(node, status)
	}
	if err != nil {
		return status, fmt.Errorf("make node=%s adopt the store: %w", node.ID, err)
	}
	return status, nil
}
