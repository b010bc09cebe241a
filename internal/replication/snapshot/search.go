package snapshot

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
)

const (
	// probeInterval separates two probes of a donor that has refused.
	probeInterval = 500 * time.Millisecond
	// followerProbeInterval replaces it for a follower, since each link of a chain forms after the previous one.
	followerProbeInterval = 50 * time.Millisecond
	// rankTimeout is how long an available donor waits for the probes of better ones.
	rankTimeout = 2 * time.Second
	// An export that has taken exportHedgeDelay goes on, but lets two more start.
	exportHedgeDelay = 4 * time.Second
	// The delay after a donor's failed session doubles, because each one makes it flush its storage.
	minSessionDelay = 250 * time.Millisecond
	maxSessionDelay = 8 * time.Second
	// warningInterval separates two warnings about the probes of one donor.
	warningInterval = 10 * time.Second
)

type donorPhase int

const (
	phaseIdle donorPhase = iota
	phaseProbing
	phaseAvailable
	phaseExporting
)

// candidate is what a search knows about one donor.
type candidate struct {
	client Client
	phase  donorPhase
	// changedAt is the start of phase. An idle donor is probed from retryAt.
	changedAt, retryAt time.Time
	// isBusy is true if its last answer was that it serves other receivers.
	isBusy bool
	// isForwarding is true if its last answer offered the snapshot that it is receiving.
	isForwarding bool
	// isFallback is true if it is not asked while a nearby donor is only busy.
	isFallback   bool
	failureCount int
	delays       backoff.BackOff
	warnings     rate.Sometimes
}

func (c *candidate) setPhase(phase donorPhase) { c.phase, c.changedAt = phase, time.Now() }

// offer is an open session whose checkpoint the receiver accepts.
type offer struct {
	*Session
	// target is the result of validateSession.
	target gtid.Position
	// availability is all that a probe returns.
	availability
}

// response ends a probe or an export of donor.
type response struct {
	donor *candidate
	offer offer
	err   error
}

// donorSearch finds a donor among many that may be silent. It probes all of them
// at once, which costs them nothing, and asks the best available one for an export.
type donorSearch struct {
	FetchOptions
	candidates map[string]*candidate
	lastErr    error
}

func (s *donorSearch) getCandidate(url string) *candidate {
	if s.candidates[url] == nil {
		s.candidates[url] = &candidate{
			client:   Client{HTTPClient: s.HTTPClient, URL: url, ClusterID: s.ClusterID, Shard: s.Shard},
			delays:   wakeup.NewBackoff(minSessionDelay, maxSessionDelay),
			warnings: rate.Sometimes{Interval: warningInterval},
		}
		if !s.isDistant(s.candidates[url]) {
			s.candidates[url].client.followerID = s.FollowerID
		}
	}
	return s.candidates[url]
}

func (s *donorSearch) isDistant(donor *candidate) bool {
	return s.IsDistant != nil && s.IsDistant(donor.client.URL)
}

// rankCandidates puts the donors whose sessions have failed last, and otherwise the donor of the staged files first.
func (s *donorSearch) rankCandidates(stagedURL string) (ranked []*candidate) {
	urls := s.DonorURLs()
	// A nearby donor that is listed after a distant one is not known to be ahead of this node, and may be about to fetch a snapshot too.
	isAfterDistant := false
	for _, url := range urls {
		donor := s.getCandidate(url)
		isAfterDistant = isAfterDistant || s.isDistant(donor)
		donor.isFallback = s.isDistant(donor) || s.FollowerID != "" && isAfterDistant && !donor.isForwarding && url != stagedURL
	}
	index := max(slices.Index(urls, stagedURL), 0)
	for _, url := range slices.Concat(urls[index:], urls[:index]) {
		ranked = append(ranked, s.getCandidate(url))
	}
	slices.SortStableFunc(ranked, func(a, b *candidate) int { return a.failureCount - b.failureCount })
	if s.FollowerID != "" {
		slices.SortStableFunc(ranked, func(a, b *candidate) int { return s.getFollowerRank(a) - s.getFollowerRank(b) })
	}
	return ranked
}

// getFollowerRank puts the fallbacks last, behind the nearby donors that may turn out to be forwarding.
func (s *donorSearch) getFollowerRank(donor *candidate) int {
	switch {
	case !donor.isFallback && (donor.isForwarding || donor.failureCount == 0):
		return 0
	case donor.phase == phaseProbing && !s.isDistant(donor):
		return 1
	}
	return 2
}

// findOffer returns the first offer, which the caller must close, or an error once ctx has ended.
func (s *donorSearch) findOffer(ctx context.Context) (offer, error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan response)
	startRequest := func(donor *candidate, phase donorPhase, request func(context.Context, Client) (offer, error)) {
		donor.setPhase(phase)
		requests.Go(func() {
			result, err := request(ctx, donor.client)
			select {
			case responses <- response{donor, result, err}:
			case <-ctx.Done():
				if result.Session != nil {
					donor.client.deleteSession(ctx, result.SessionID)
				}
			}
		})
	}
	for _, donor := range s.candidates {
		donor.phase = phaseIdle
	}
	stagedURL, _ := s.readStagedDonor()
	interval := probeInterval
	if s.FollowerID != "" {
		interval = followerProbeInterval
	}
	for ticker, isProbeDue := time.Tick(interval), true; ; {
		ranked := s.rankCandidates(stagedURL)
		isNearbyBusy := s.isNearbyBusy(ranked)
		for _, donor := range ranked {
			mayForwardNow := isNearbyBusy && donor.phase == phaseAvailable && donor.isFallback && !s.isDistant(donor)
			if isProbeDue && (donor.phase == phaseIdle || mayForwardNow) && !time.Now().Before(donor.retryAt) {
				startRequest(donor, phaseProbing, s.probeDonor)
			}
		}
		ranked = s.rankCandidates(stagedURL)
		for donor := s.chooseExporter(ranked); donor != nil; donor = s.chooseExporter(ranked) {
			startRequest(donor, phaseExporting, func(ctx context.Context, client Client) (offer, error) {
				return s.requestOffer(ctx, client, callTimeout)
			})
		}
		select {
		case <-ctx.Done():
			// A donor's damage must not be taken for damage of this node's own data.
			return offer{}, fmt.Errorf("fetch snapshot: %w; last failure: %s", ctx.Err(), s.lastErr.Error())
		case <-ticker:
			isProbeDue = true
		case next := <-responses:
			if next.offer.Session != nil {
				return next.offer, nil
			}
			if isProbeDue = false; ctx.Err() == nil {
				s.handleResponse(next)
			}
		}
	}
}

func (s *donorSearch) isNearbyBusy(ranked []*candidate) bool {
	return slices.ContainsFunc(ranked, func(donor *candidate) bool {
		return donor.phase != phaseExporting && donor.isBusy && !s.isDistant(donor)
	})
}

// chooseExporter returns the donor to ask for an export now, or nil.
func (s *donorSearch) chooseExporter(ranked []*candidate) *candidate {
	recentCount, overdueCount, isNearbyBusy := 0, 0, s.isNearbyBusy(ranked)
	for _, donor := range ranked {
		switch {
		case donor.phase != phaseExporting:
		case time.Since(donor.changedAt) < exportHedgeDelay:
			recentCount++
		default:
			overdueCount++
		}
	}
	if recentCount > overdueCount {
		return nil
	}
	hasBetterProbe := false
	for _, donor := range ranked {
		hasBetterProbe = hasBetterProbe || donor.phase == phaseProbing
		if donor.phase == phaseAvailable && (!hasBetterProbe || time.Since(donor.changedAt) >= rankTimeout) && (!isNearbyBusy || !donor.isFallback) {
			return donor
		}
	}
	return nil
}

func (s *donorSearch) handleResponse(next response) {
	donor := next.donor
	refusal, isRefusal := errors.AsType[*jsonhttp.Error](next.err)
	donor.isBusy = isRefusal && refusal.StatusCode == http.StatusTooManyRequests
	switch donor.isForwarding = next.offer.IsForwarding; {
	case next.err == nil:
		donor.setPhase(phaseAvailable)
	case donor.phase == phaseProbing, donor.isBusy && donor.client.followerID != "":
		if donor.setPhase(phaseIdle); s.isDistant(donor) && s.FollowerID != "" {
			donor.retryAt = time.Now().Add(probeInterval)
		}
		s.lastErr = next.err
		donor.warnings.Do(func() {
			s.Logger.Warn("a donor is not available for a snapshot", "donor", donor.client.URL, "error", next.err)
		})
	default:
		s.recordFailure(donor, next.err)
	}
}

// recordFailure takes the error of a session of donor.
func (s *donorSearch) recordFailure(donor *candidate, err error) {
	donor.setPhase(phaseIdle)
	if donor.retryAt, s.lastErr = time.Now().Add(donor.delays.NextBackOff()), err; !donor.isBusy {
		donor.failureCount++
	}
	s.Logger.Warn("snapshot failed; trying another donor", "donor", donor.client.URL, "error", err)
}

// probeDonor returns no error if the donor would start a session.
func (s *donorSearch) probeDonor(ctx context.Context, client Client) (offer, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	answer, err := call[availability](ctx, client, http.MethodGet, availabilityPath, nil)
	if refusal, found := errors.AsType[*jsonhttp.Error](err); err == nil || found && refusal.StatusCode == http.StatusNotFound { // An earlier build lacks the path.
		return offer{availability: answer}, nil
	}
	return offer{}, fmt.Errorf("probe donor=%s: %w", client.URL, err)
}

// requestOffer has the donor export its storage within exportTimeout.
func (o FetchOptions) requestOffer(ctx context.Context, client Client, exportTimeout time.Duration) (offer, error) {
	session, err := client.openSession(ctx, exportTimeout)
	if err != nil {
		return offer{}, err
	}
	target, err := o.validateSession(ctx, session)
	if err != nil {
		client.deleteSession(ctx, session.SessionID)
		return offer{}, fmt.Errorf("%w: %w", errRejected, err)
	}
	return offer{Session: session, target: target}, nil
}
