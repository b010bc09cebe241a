package controller

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
)

// formatHoldKey has a value while an operator holds activation. It is no part of a
// layout, from which an outdated controller would drop it.
const formatHoldKey = "format_hold"

// activateFormat raises the shard's format version once everything that must read it can.
func (c *controller) activateFormat(ctx context.Context, shardView planner.Shard) error {
	plane, layout := c.getControlPlane(), shardView.Layout
	version, _ := planner.PlanFormat(shardView, plane.controllers, plane.isFormatHeld()) // Status shows the reason for a delay.
	if version <= max(layout.FormatVersion, shard.MinFormatVersion) {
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
	return hold, c.writeFormatHold(request.Context(), hold, getIdentity(request).Name)
}

// restoreFormatHold holds activation, which is irreversible, in a store that may have lost an operator's hold.
func (c *controller) restoreFormatHold(ctx context.Context) error {
	if stored, err := c.store.ReadDocument(ctx, formatHoldKey); err != nil || len(stored.Value) > 0 {
		return err
	}
	return c.writeFormatHold(ctx, adminapi.FormatHold{Held: true}, c.self.ID)
}

func (c *controller) writeFormatHold(ctx context.Context, hold adminapi.FormatHold, actor string) error {
	document := metadata.Document{Key: formatHoldKey}
	event := adminapi.Event{
		Time: time.Now(), Kind: adminapi.EventFormatReleased, Shards: []int{}, Actor: actor, Detail: "shards may activate a new format version",
	}
	if hold.Held {
		document.Value, event.Kind, event.Detail = mustEncode(hold), adminapi.EventFormatHeld, "shards keep their format version"
	}
	// A delayed repetition of an unconditional write could undo a later request.
	stored, err := c.store.ReadDocument(ctx, formatHoldKey)
	if err == nil {
		document.Revision = stored.Revision
		_, err = c.store.SwapDocument(ctx, document, encodeEvent(event))
	}
	return err
}

// describeProcess lets a probe see this controller's build and start time.
func describeProcess(next http.Handler, startedAt time.Time) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		adminapi.DescribeProcess(writer.Header(), startedAt)
		next.ServeHTTP(writer, request)
	}
}
