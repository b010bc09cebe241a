package server

import (
	"cmp"
	"math"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/serving/fairshare"
)

// Windows follow the latency while another account has sent a request within windowSharingPeriod.
const windowSharingPeriod = 10 * time.Second

// share is one account's part of the node. Its connections queue only behind each other.
type share struct {
	scheduler *scheduler
	// lane has the account's priority as its weight.
	lane eventloop.Lane
	// limiter is nil unless the account has a rate_limit.
	limiter  *rate.Limiter
	activity fairshare.Activity
	shedder  fairshare.Shedder
	metrics  shareMetrics

	// local requests read no data, and data requests are the reads and writes other than payments.
	local, data      *trafficClass
	pipelinedPayment *trafficClass
	// singlePayment is a payment that arrived alone. It takes microseconds of
	// processor time, and is limited only for the disk's sake.
	singlePayment *trafficClass
	// refused requests are so cheap that the event loop answers them itself.
	refused *trafficClass
	// diskTurn lets one connection at a time wait for the node's limit on disk reads, so that accounts alternate there.
	diskTurn chan struct{}
}

type shareMetrics struct {
	requests, lateRefusals, limitRefusals prometheus.Counter
}

func newShare(owner *scheduler, account config.Account, metrics shareMetrics) *share {
	s := &share{scheduler: owner, lane: eventloop.Lane{Weight: cmp.Or(account.Priority, 1)}, metrics: metrics, diskTurn: make(chan struct{}, 1)}
	if account.RateLimit > 0 {
		s.limiter = rate.NewLimiter(rate.Limit(account.RateLimit), account.RateLimit)
	}
	halfCount := max(1, runtime.GOMAXPROCS(0)/2)
	s.local = (&trafficClass{maxLoopInputSize: 1 << 10}).startPool(1, maxWorkerCount)
	s.data = (&trafficClass{share: s, maxPendingSize: maxPendingDataSize}).startPool(1, maxWorkerCount)
	s.pipelinedPayment = (&trafficClass{share: s, maxLoopInputSize: 8 << 10, maxPendingSize: fairshare.MaxWindowSize}).startPool(halfCount, maxWorkerCount)
	s.refused = &trafficClass{pool: s.local.pool, maxLoopInputSize: math.MaxInt}
	s.singlePayment = new(trafficClass).startPool(maxWorkerCount, maxWorkerCount)
	return s
}

// getWindowSize returns the bytes that one class may have pending. A node that does not
// execute holds as many as it can, so that they are ready when it has won an election.
func (s *share) getWindowSize() int64 {
	if !s.activity.HasCompetitor(windowSharingPeriod) || !s.scheduler.isServing() {
		return fairshare.MaxWindowSize
	}
	return int64(s.lane.Weight) * s.scheduler.window.GetSize()
}
