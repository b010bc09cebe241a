package controller

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
)

// This file keeps the controller groups that are not in charge from answering operators.
// Their errors are no refusals, so a client goes on to the next controller.

// recordGroupInCharge takes the latest poll. If no node has a store, a standby group is in charge only if it has recovered a shard.
func (c *controller) recordGroupInCharge(shards []planner.Shard) {
	group, isKnown := planner.FindGroupInCharge(shards)
	if !isKnown && slices.ContainsFunc(shards, planner.Shard.Exists) {
		group = c.group
	}
	if isKnown || c.groupInCharge.Load() == nil {
		c.groupInCharge.Store(&group)
	}
}

func (c *controller) checkInCharge() error {
	switch group := c.groupInCharge.Load(); {
	case len(c.Cluster.StandbyControllers) == 0:
		return nil
	case group == nil:
		return errors.New("the controller has not polled the nodes yet")
	case *group != c.group:
		return c.describeStandby(*group)
	}
	return nil
}

func (c *controller) listControllerIDs(group string) (ids []string) {
	for _, controller := range c.clusterFile.SelectControllerGroup(group).Controllers {
		ids = append(ids, controller.ID)
	}
	return ids
}

// checkAddressee lets a recovery that names a region move the control to that region's group. All else needs the group in charge.
func (c *controller) checkAddressee(request adminapi.Request) error {
	if !isRecovery(request) || request.Region == "" {
		return c.checkInCharge()
	}
	if request.Kind == adminapi.KindFailoverRegion && c.checkInCharge() == nil {
		return nil
	}
	if group := c.clusterFile.GetControllerGroup(request.Region); group != c.group {
		return fmt.Errorf("region=%.64q needs one of controllers=%v", request.Region, c.listControllerIDs(group))
	}
	return nil
}

// checkTakeover refuses a region's failover that would replace a working store by this group's, and so lose drains, pins and the audit log.
func (c *controller) checkTakeover(ctx context.Context, request adminapi.Request, shards []planner.Shard, isForced bool) error {
	group, isKnown := planner.FindGroupInCharge(shards)
	if request.Kind != adminapi.KindFailoverRegion || !isKnown || group == c.group {
		return nil
	}
	if !isForced {
		return fmt.Errorf("every shard has a working primary; use `cascade move-region`, or `cascade recover-store --region %s` if only the controllers are lost", request.Region)
	}
	for _, probe := range c.probeControllers(ctx, c.clusterFile.SelectControllerGroup(group).Controllers) {
		if probe.Error == "" {
			return fmt.Errorf("controller=%s is in charge, and has a working store; send the command there with --controller, or stop it", probe.ID)
		}
	}
	return nil
}

// checkStillInCharge tells a refusal that an outdated store has caused from any other, before the next poll would.
func (c *controller) checkStillInCharge(request adminapi.Request, shards []planner.Shard) error {
	if group, isKnown := planner.FindGroupInCharge(shards); isKnown && group != c.group && !isRecovery(request) {
		return c.describeStandby(group)
	}
	return nil
}

func (c *controller) describeStandby(groupInCharge string) error {
	return fmt.Errorf("controller=%s stands by, since the nodes follow controllers=%v; if those are lost, see `cascade failover-region --help`",
		c.self.ID, c.listControllerIDs(groupInCharge))
}

// requireCharge serves handle only in the group in charge.
func requireCharge[Response any](c *controller, handle func(*http.Request) (Response, error)) func(*http.Request) (Response, error) {
	return func(request *http.Request) (response Response, err error) {
		if err := c.checkInCharge(); err != nil {
			return response, err
		}
		return handle(request)
	}
}

// deferToCharge is requireCharge for the requests about one operation, which any group may have: it replaces only their errors.
func deferToCharge(c *controller, handle func(*http.Request) (adminapi.Operation, error)) func(*http.Request) (adminapi.Operation, error) {
	return func(request *http.Request) (adminapi.Operation, error) {
		operation, err := handle(request)
		if standbyErr := c.checkInCharge(); err != nil && standbyErr != nil {
			return operation, standbyErr
		}
		return operation, err
	}
}
