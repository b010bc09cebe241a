package bench

import (
	"slices"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
)

const (
	pauseDuration = 15 * time.Second
	grayDuration  = 10 * time.Second
	// outageDuration is how long every other fault lasts.
	outageDuration = 8 * time.Second
	// switchoverDuration is the time within which a gap is a switchover's.
	switchoverDuration = time.Second

	slowFsyncDelay = 400 * time.Millisecond
	slowReadDelay  = 10 * time.Millisecond

	detailCannotSend    = "cannot send"
	detailCannotReceive = "cannot receive"
)

// grayLinks apply to each direction. The cap is about half of one stream at 40,000 payments/s.
var grayLinks = map[EventKind]devcluster.Link{
	EventSlowLink:   {Delay: 50 * time.Millisecond},
	EventCappedLink: {BytesPerSecond: 5_000_000},
	EventPacketLoss: {LossPercent: 10},
	EventLightLoss:  {LossPercent: 1},
}

// repeatedPauses stop a machine's processes for duration in each interval.
var repeatedPauses = map[EventKind]struct{ duration, interval time.Duration }{
	EventStalls:     {200 * time.Millisecond, time.Second},
	EventStarvation: {15 * time.Millisecond, 25 * time.Millisecond},
}

// faultStep is an action at an offset from the start of its event.
type faultStep struct {
	offset time.Duration
	fault  devcluster.Fault
}

func (k EventKind) isGray() bool { return slices.Contains(GrayKinds, k) }

func (k EventKind) getDuration() time.Duration {
	switch {
	case k == EventSwitchover:
		return switchoverDuration
	case k == EventPause:
		return pauseDuration
	case k.isGray():
		return grayDuration
	default:
		return outageDuration
	}
}

// listSteps returns the actions that start and end a fault.
func (e *Event) listSteps() []faultStep {
	start, end := devcluster.Fault{Targets: []string{e.Target}}, devcluster.Fault{Targets: []string{e.Target}}
	switch e.Kind {
	case EventKill:
		start.Action, end.Action = devcluster.ActionKill, devcluster.ActionStart
	case EventPowerLoss, EventZoneLoss:
		start.Action, end.Action = devcluster.ActionPowerLoss, devcluster.ActionStart
	case EventPause, EventStalls, EventStarvation:
		start.Action, end.Action = devcluster.ActionPause, devcluster.ActionResume
	case EventPartition:
		start.Action, end.Action = devcluster.ActionPartition, devcluster.ActionHeal
		start.Peers, start.IsOneWay = []string{devcluster.TargetAll}, true
		if e.Detail == detailCannotReceive {
			start.Targets, start.Peers = start.Peers, start.Targets
		}
	case EventSlowFsync:
		start.Action, end.Action = devcluster.ActionSlowDisk, devcluster.ActionSlowDisk
		start.Disk.SyncDelay = slowFsyncDelay
	case EventSlowReads:
		start.Action, end.Action = devcluster.ActionSlowDisk, devcluster.ActionSlowDisk
		start.Disk.ReadDelay = slowReadDelay
	default:
		start.Action, end.Action = devcluster.ActionLink, devcluster.ActionLink
		start.Link = grayLinks[e.Kind]
	}
	pause, isRepeated := repeatedPauses[e.Kind]
	if !isRepeated {
		return []faultStep{{0, start}, {e.Kind.getDuration(), end}}
	}
	var steps []faultStep
	for offset := time.Duration(0); offset < grayDuration; offset += pause.interval {
		steps = append(steps, faultStep{offset, start}, faultStep{offset + pause.duration, end})
	}
	return steps
}
