package controller

import (
	"context"
	"sync"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/config"
)

// controlPlane is what a controller has last seen of its peers and of the store.
type controlPlane struct {
	controllers, standbyControllers []adminapi.ControllerStatus
	formatHold                      metadata.Document
	isStoreUnreachable              bool
}

func (p controlPlane) isFormatHeld() bool { return len(p.formatHold.Value) > 0 }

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
		plane := c.getControlPlane()
		var probes sync.WaitGroup
		probes.Go(func() { plane.controllers = c.probeControllers(ctx, c.Cluster.Controllers) })
		probes.Go(func() { plane.standbyControllers = c.probeControllers(ctx, c.Cluster.StandbyControllers) })
		readContext, cancel := context.WithTimeout(ctx, statusReadTimeout)
		hold, err := c.store.ReadDocument(readContext, formatHoldKey)
		cancel()
		// An outdated hold is harmless, because activateFormat's swap depends on its revision.
		if plane.isStoreUnreachable = err != nil; err == nil {
			plane.formatHold = hold
		}
		probes.Wait()
		c.controlPlane.Store(&plane)
	}
}

// probeControllers asks peers, all at once, whether they are part of a working store.
func (c *controller) probeControllers(ctx context.Context, peers []config.Controller) []adminapi.ControllerStatus {
	ctx, cancel := context.WithTimeout(ctx, firstSilenceTimeout)
	defer cancel()
	results := make([]adminapi.ControllerStatus, len(peers))
	var probes sync.WaitGroup
	for index, peer := range peers {
		probes.Go(func() {
			results[index] = adminapi.ProbeController(ctx, c.Network.HTTPClient(), peer.ID, c.Network.URL(peer.Admin.Address)+"/readyz")
		})
	}
	probes.Wait()
	return results
}
