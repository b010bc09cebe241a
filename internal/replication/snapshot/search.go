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
	isBusy       bool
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
	}
	return s.candidates[url]
}

// rankCandidates puts the donors whose sessions have failed last, and otherwise the donor of the staged files first.
func (s *donorSearch) rankCandidates(stagedURL string) (ranked []*candidate) {
	urls := s.DonorURLs()
	index := max(slices.Index(urls, stagedURL), 0)
	for _, url := range slices.Concat(urls[index:], urls[:index]) {
		ranked = append(ranked, s.getCandidate(url))
	}
	slices.SortStableFunc(ranked, func(a, b *candidate) int { return a.failureCount - b.failureCount })
	return ranked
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
	for ticker, isProbeDue := time.Tick(probeInterval), true; ; {
		ranked := s.rankCandidates(stagedURL)
		for _, donor := range ranked {
			if isProbeDue && donor.phase == phaseIdle && !time.Now().Before(donor.retryAt) {
				startRequest(donor, phaseProbing, s.probeDonor)
			}
		}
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

// chooseExporter returns the donor to ask for an export now, or nil.
func (s *donorSearch) chooseExporter(ranked []*candidate) *candidate {
	isDistant := func(donor *candidate) bool { return s.IsDistant != nil && s.IsDistant(donor.client.URL) }
	recentCount, overdueCount, isNearbyBusy := 0, 0, false
	for _, donor := range ranked {
		switch {
		case donor.phase != phaseExporting:
			isNearbyBusy = isNearbyBusy || donor.isBusy && !isDistant(donor)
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
		if donor.phase == phaseAvailable && (!hasBetterProbe || time.Since(donor.changedAt) >= rankTimeout) && (!isNearbyBusy || !isDistant(donor)) {
			return donor
		}
	}
	return nil
}

func (s *donorSearch) handleResponse(next response) {
	donor := next.donor
	refusal, isRefusal := errors.AsType[*jsonhttp.Error](next.err)
	donor.isBusy = isRefusal && refusal.StatusCode == http.StatusTooManyRequests
	switch {
	case next.err == nil:
		donor.setPhase(phaseAvailable)
	case donor.phase == phaseProbing:
		donor.setPhase(phaseIdle)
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
	_, err := call[struct{}](ctx, client, http.MethodGet, availabilityPath, nil)
	if refusal, found := errors.AsType[*jsonhttp.Error](err); err == nil || found && refusal.StatusCode == http.StatusNotFound { // An earlier build lacks the path.
		return offer{}, nil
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
	return offer{session, target}, nil
}
