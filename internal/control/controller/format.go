package controller

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
)

// formatHoldKey has a value while an operator holds activation. It is no part of a
// layout, from which an outdated controller would drop it.
const formatHoldKey = "format_hold"

// controlPlane is what activation depends on besides a shard's own nodes.
type controlPlane struct {
	controllers []adminapi.ControllerStatus
	formatHold  metadata.Document
}

func (p controlPlane) isFormatHeld() bool { return len(p.formatHold.Value) > 0 }

func (p controlPlane) planFormat(shardView planner.Shard) (shard.FormatVersion, error) {
	return planner.PlanFormat(shardView, p.controllers, p.isFormatHeld())
}

// getControlPlane returns the result of the last poll.
func (c *controller) getControlPlane() controlPlane {
	if latest := c.controlPlane.Load(); latest != nil {
		return *latest
	}
	plane := controlPlane{formatHold: metadata.Document{Key: formatHoldKey}}
	for _, peer := range c.Cluster.Controllers {
		plane.controllers = append(plane.controllers, adminapi.ControllerStatus{ID: peer.ID, Error: "not polled yet"})
	}
	return plane
}

// pollControlPlane probes every controller and reads the hold, until ctx ends.
func (c *controller) pollControlPlane(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, monitorInterval/2) {
		pollContext, cancel := context.WithTimeout(ctx, firstSilenceTimeout)
		plane := controlPlane{make([]adminapi.ControllerStatus, len(c.Cluster.Controllers)), c.getControlPlane().formatHold}
		var probes sync.WaitGroup
		for index, peer := range c.Cluster.Controllers {
			probes.Go(func() {
				plane.controllers[index] = adminapi.ProbeController(pollContext, c.Network.HTTPClient(), peer.ID, c.Network.URL(peer.Admin.Address)+"/healthz")
			})
		}
		// An outdated hold is harmless, because activateFormat's swap depends on its revision.
		if hold, err := c.store.ReadDocument(pollContext, formatHoldKey); err == nil {
			plane.formatHold = hold
		}
		probes.Wait()
		cancel()
		c.controlPlane.Store(&plane)
	}
}

// activateFormat raises the shard's format version once everything that must read it can.
func (c *controller) activateFormat(ctx context.Context, shardView planner.Shard) error {
	plane, layout := c.getControlPlane(), shardView.Layout
	version, _ := plane.planFormat(shardView) // Status shows the reason for a delay.
	if version <= max(layout.FormatVersion, shard.FormatVersion1) {
		return nil
	}
	layout.FormatVersion = version
	if err := c.store.SwapLayoutIfUnchanged(ctx, shardView.ID, layout, plane.formatHold); errors.Is(err, metadata.ErrConflict) {
		return nil // The next round decides again.
	} else if err != nil {
		return err
	}
	c.report(shardView, adminapi.EventFormatActivated, fmt.Sprintf("format_version=%d is active, so earlier builds can no longer run the shard", version), "")
	return nil
}

func (c *controller) handleFormatHold(request *http.Request) (adminapi.FormatHold, error) {
	hold, err := jsonhttp.Decode[adminapi.FormatHold](request)
	if err == nil {
		err = requireOperator(request)
	}
	if err != nil {
		return hold, err
	}
	document := metadata.Document{Key: formatHoldKey}
	event := adminapi.Event{
		Time: time.Now(), Kind: adminapi.EventFormatReleased, Shards: []int{}, Actor: getIdentity(request).Name, Detail: "shards may activate a new format version",
	}
	if hold.Held {
		document.Value, event.Kind, event.Detail = mustEncode(hold), adminapi.EventFormatHeld, "shards keep their format version"
	}
	// A delayed repetition of an unconditional write could undo a later request.
	stored, err := c.store.ReadDocument(request.Context(), formatHoldKey)
	if err == nil {
		document.Revision = stored.Revision
		_, err = c.store.SwapDocument(request.Context(), document, encodeEvent(event))
	}
	return hold, err
}

// describeProcess lets a probe see this controller's build and start time.
func describeProcess(next http.Handler, startedAt time.Time) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		adminapi.DescribeProcess(writer.Header(), startedAt)
		next.ServeHTTP(writer, request)
	}
}

// addVersions completes status, whose shards and nodes are in the order of shards.
func (c *controller) addVersions(status *adminapi.Status, shards []planner.Shard) {
	plane, highest := c.getControlPlane(), shard.FormatVersion1
	status.Controllers, status.FormatHeld = plane.controllers, plane.isFormatHeld()
	for index, shardView := range shards {
		shardStatus := &status.Shards[index]
		shardStatus.FormatVersion = shardView.GetFormatVersion()
		highest = max(highest, shardStatus.FormatVersion)
		if _, delay := plane.planFormat(shardView); delay != nil && shardView.Exists() {
			shardStatus.FormatDetail = delay.Error()
		}
		for nodeIndex, node := range shardStatus.Nodes {
			if report := shardView.Health[node.ID].Status; report.ID != "" {
				shardStatus.Nodes[nodeIndex].Build, shardStatus.Nodes[nodeIndex].StartedAt = report.ApplyDefaults(), report.StartedAt
			}
		}
	}
	status.Warnings = append(status.Warnings, planner.ListControllerConflicts(plane.controllers, highest)...)
}
