package executor

import (
	"context"
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

const (
	// A scan postpones the next by holdScanPacingFactor times its duration, and by failedScanDelay at least after an error.
	holdScanPacingFactor = 20
	failedScanDelay      = 5 * time.Second
	// One transaction in each correctionInterval corrects up to maxCorrectedCount buckets, each of which may read the disk.
	correctionInterval = 20 * time.Millisecond
	maxCorrectedCount  = 32
)

// holdGuard keeps the records of live holds from expiring. It belongs to one overlay, and knows nothing at first.
// Its limits stay valid as holds end, so it scans again only when expiry has reached them.
type holdGuard struct {
	// limits are the highest horizons that are known to expire no live hold.
	limits writeset.Horizons
	// isComplete says that a scan has left no bucket of release 0.5.0 without a correction.
	isComplete  bool
	corrections []command.BucketCorrection
	// Neither a scan nor a correction starts before nextAt.
	nextAt time.Time
	// scan is nil unless one is due or runs.
	scan *holdScan
}

type holdScan struct {
	// start is the sequence that storage must have applied. laterLimits are those of the holds after it.
	start       gtid.Sequence
	laterLimits writeset.Horizons
	// request is repeated with the result. It may be nil.
	request *horizonRequest

	// These are set once the goroutine runs. It closes done after it has set result and err.
	startedAt time.Time
	cancel    context.CancelFunc
	done      chan struct{}
	result    command.HoldScan
	err       error
}

// hasWork reports whether the guard needs a step without any event.
func (g *holdGuard) hasWork() bool {
	return len(g.corrections) > 0 || g.scan != nil && g.scan.done == nil
}

// stop waits for the goroutine to end, and forgets everything.
func (g *holdGuard) stop() {
	if g.scan != nil && g.scan.done != nil {
		g.scan.cancel()
		<-g.scan.done
	}
	*g = holdGuard{}
}

// limitByHolds lowers allowed, which is what request may expire, to the horizons that keep every live hold.
func (p *pipeline) limitByHolds(allowed writeset.Horizons, request *horizonRequest) writeset.Horizons {
	if !p.interpreter.MayHaveAccounts() {
		return allowed
	}
	p.collectPlacedHolds()
	limited := command.LimitHorizons(allowed, p.holds.limits)
	if limited != allowed && !request.isRepeated {
		p.requestHoldScan(request)
	}
	return limited
}

func (p *pipeline) collectPlacedHolds() {
	g, placed := &p.holds, p.interpreter.TakeHoldLimits()
	if g.limits = command.LimitHorizons(g.limits, placed); g.scan != nil {
		g.scan.laterLimits = command.LimitHorizons(g.scan.laterLimits, placed)
	}
}

func (p *pipeline) requestHoldScan(request *horizonRequest) {
	if g := &p.holds; g.scan == nil && len(g.corrections) == 0 && !p.now.Before(g.nextAt) {
		p.collectPlacedHolds()
		g.scan = &holdScan{start: p.controlFrames.trim(p.last), laterLimits: command.NoExpiryLimits, request: request}
	}
}

// advanceHoldGuard also scans without a request once records have expired, since release 0.5.0 may have expired live holds.
func (p *pipeline) advanceHoldGuard() {
	if p.overlay == nil {
		return
	}
	g := &p.holds
	if !g.isComplete && p.interpreter.MayHaveAccounts() && p.overlay.active.horizons != (writeset.Horizons{}) {
		p.requestHoldScan(nil)
	}
	switch {
	case len(g.corrections) > 0:
		p.proposeCorrections()
	case g.scan == nil:
	case g.scan.done != nil:
		p.finishHoldScan()
	case p.engine.AppliedSequence() >= g.scan.start:
		p.startHoldScan(g.scan)
	}
}

func (p *pipeline) startHoldScan(scan *holdScan) {
	ctx, cancel := context.WithCancel(context.Background())
	scan.startedAt, scan.cancel, scan.done = p.now, cancel, make(chan struct{})
	go func() {
		defer p.monitor.wake.Notify()
		defer close(scan.done)
		scan.err = p.engine.View(func(snapshot storage.Reader) (err error) {
			scan.result, err = command.ScanHolds(&guardedReader{snapshot, ctx.Err})
			return err
		})
	}()
}

func (p *pipeline) finishHoldScan() {
	g, scan := &p.holds, p.holds.scan
	select {
	case <-scan.done:
	default:
		return
	}
	scan.cancel()
	p.collectPlacedHolds()
	if g.scan, g.nextAt = nil, p.now.Add(holdScanPacingFactor*p.now.Sub(scan.startedAt)); scan.err != nil {
		g.nextAt = g.nextAt.Add(failedScanDelay)
		return
	}
	g.limits, g.isComplete = command.LimitHorizons(scan.result.Limits, scan.laterLimits), !scan.result.IsPartial
	if g.corrections = scan.result.Corrections; len(g.corrections) > 0 {
		g.nextAt = p.now
	}
	if scan.request != nil {
		p.requestedHorizons.CompareAndSwap(nil, &horizonRequest{scan.request.Horizons, scan.request.archived, true})
	}
}

func (p *pipeline) proposeCorrections() {
	g := &p.holds
	if p.now.Before(g.nextAt) {
		return
	}
	if p.sealOpenBatch(); p.overlay == nil {
		return
	}
	count := min(len(g.corrections), maxCorrectedCount)
	p.beginSystemTransaction()
	if err := p.interpreter.CorrectHolds(p.transaction, g.corrections[:count]); err != nil {
		g.corrections, g.isComplete, g.nextAt = nil, false, p.now.Add(failedScanDelay)
		return
	}
	if g.corrections, g.nextAt = g.corrections[count:], p.now.Add(correctionInterval); p.transaction.Size() > 0 {
		p.proposeInterpretedTransaction()
	}
}
