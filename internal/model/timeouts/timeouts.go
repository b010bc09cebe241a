// Package timeouts derives the timeouts of elections and requests that depend on each other.
// They decide only when something is tried, never whether it is safe.
package timeouts

import (
	"cmp"
	"time"
)

const (
	// DefaultClientTimeout is the shortest default timeout of a client library.
	DefaultClientTimeout = 2 * time.Second
	// RoundTripsPerTimeout is the margin of a timeout over a measured delay.
	RoundTripsPerTimeout = 4

	defaultSilenceTimeout   = 15 * time.Millisecond
	defaultElectionTimeout  = 20 * time.Millisecond
	defaultContendedTimeout = 50 * time.Millisecond
	defaultFailureTimeout   = 300 * time.Millisecond
	minCandidateTimeout     = 60 * time.Millisecond
	minCampaignTimeout      = 150 * time.Millisecond
)

// Timeouts lists them, about in ascending order.
type Timeouts struct {
	// SilenceTimeout is the least silence after which voters replace a busy primary.
	SilenceTimeout time.Duration
	// ElectionTimeout is the latency above which a voter is slow, and the least silence after which voters give up on a candidate.
	ElectionTimeout time.Duration
	// ContendedTimeout replaces SilenceTimeout among processes that wait for processors twice as long as they run.
	ContendedTimeout time.Duration
	// CandidateTimeout is that silence for the first candidate of an idle shard.
	CandidateTimeout time.Duration
	// CampaignTimeout is the least time without progress after which a candidate gives up.
	CampaignTimeout time.Duration
	// FailureTimeout is the silence after which a peer, or an idle primary, counts as lost.
	FailureTimeout time.Duration
	// MaxSilenceTimeout bounds what failed elections add to a timeout of silence.
	MaxSilenceTimeout time.Duration
	// BlockedTimeout makes a primary or a candidate give up, unless it waits for a slow disk.
	BlockedTimeout time.Duration
	// LinkAllowance is what a request and its answer may take on the links. No timeout of silence is shorter.
	LinkAllowance time.Duration

	// DrainTimeout bounds how long a switchover holds requests before the election.
	DrainTimeout time.Duration
	// HoldTimeout is how long a request waits to be executed. It covers a switchover or a failover.
	HoldTimeout time.Duration
	// CreditTimeout is how long the reply to a payment waits for the shard of its payee, before it is "pending".
	CreditTimeout time.Duration
	// ForwardTimeout ends a forwarded request's wait before the client would send it again.
	ForwardTimeout time.Duration
	// CommitTimeout is how long an executed request waits for its commit.
	CommitTimeout time.Duration
	// ResponseTimeout is the silence after which the sender of a request gives up on a node.
	ResponseTimeout time.Duration
}

// Default holds the timeouts of a cluster with default settings and short links.
var Default = Compute(0, DefaultClientTimeout)

// Compute returns the timeouts for short links. failureTimeout is the setting failure_timeout, or 0 if that is unset.
func Compute(failureTimeout, clientTimeout time.Duration) Timeouts {
	t := Timeouts{
		SilenceTimeout:    cmp.Or(failureTimeout, defaultSilenceTimeout),
		ElectionTimeout:   cmp.Or(failureTimeout, defaultElectionTimeout),
		ContendedTimeout:  cmp.Or(failureTimeout, defaultContendedTimeout),
		CandidateTimeout:  max(failureTimeout, minCandidateTimeout),
		CampaignTimeout:   minCampaignTimeout,
		FailureTimeout:    cmp.Or(failureTimeout, defaultFailureTimeout),
		MaxSilenceTimeout: max(failureTimeout, clientTimeout/2),
		DrainTimeout:      clientTimeout / 4,
		HoldTimeout:       clientTimeout / 2,
		CreditTimeout:     clientTimeout / 2,
		ForwardTimeout:    clientTimeout * 7 / 8,
		CommitTimeout:     clientTimeout * 3 / 2,
	}
	t.BlockedTimeout = max(failureTimeout, t.HoldTimeout+t.CommitTimeout)
	t.ResponseTimeout = 2*t.HoldTimeout + t.CommitTimeout
	return t
}

// WithRegionRoundTrip returns the timeouts of a shard that must outlast the loss of any region, if roundTrip is the
// longest from its primary to a member. A lost packet stalls a stream for a round trip, and any member may become the nearest.
func (t Timeouts) WithRegionRoundTrip(roundTrip time.Duration) Timeouts {
	t.SilenceTimeout = max(t.SilenceTimeout, min(RoundTripsPerTimeout*roundTrip, t.FailureTimeout))
	return t
}

// WithRoundTrip returns the timeouts for links on which a commit takes at least roundTrip.
func (t Timeouts) WithRoundTrip(roundTrip time.Duration) Timeouts {
	t.LinkAllowance = min(RoundTripsPerTimeout*roundTrip, t.BlockedTimeout)
	return t
}
