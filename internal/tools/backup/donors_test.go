package backup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// scriptedSource returns the next of lists at each call, and then repeats the last. An empty list is an error.
type scriptedSource struct {
	Source
	lists     [][]string
	callCount int
}

func (s *scriptedSource) ListDonors(context.Context) (donors []Donor, err error) {
	for _, url := range s.lists[min(s.callCount, len(s.lists)-1)] {
		donors = append(donors, Donor{URL: url})
	}
	if s.callCount++; len(donors) == 0 {
		return nil, errors.New("no node is current")
	}
	return donors, nil
}

func TestDonorsThatStillAnswerFollowSilentOne(t *testing.T) {
	const silenceTimeout = 15 * time.Second
	all := []string{"a", "b", "c", "d"}
	for name, test := range map[string]struct {
		lists             [][]string
		failureDelay      time.Duration
		workingURL        string
		expectedURLs      []string
		expectedCallCount int
	}{
		"three go silent":       {[][]string{all, {"d"}}, silenceTimeout, "d", []string{"a", "d"}, 2},
		"a new one answers":     {[][]string{all, {}, {"e"}}, silenceTimeout, "e", []string{"a", "b", "e"}, 3},
		"an unlisted one works": {[][]string{all, {"a", "d"}}, silenceTimeout, "c", []string{"a", "d", "b", "c"}, 4},
		"all fail slowly":       {[][]string{all}, silenceTimeout, "", all, 5},
		"all fail at once":      {[][]string{all, {"d"}}, 0, "", all, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := &scriptedSource{lists: test.lists}
			archiver := &Archiver{options: Options{Source: source, Logger: slog.New(slog.DiscardHandler)}}
			var urls []string
			err := archiver.tryDonors(t.Context(), func(donor Donor) error {
				if urls = append(urls, donor.URL); donor.URL == test.workingURL {
					return nil
				}
				time.Sleep(test.failureDelay)
				return errors.New("the donor sent nothing")
			})
			if !slices.Equal(urls, test.expectedURLs) || source.callCount != test.expectedCallCount || (err == nil) != (test.workingURL != "") {
				t.Errorf("case=%q tried urls=%v with call_count=%d and error=%v, expected %v and %d", name, urls, source.callCount, err, test.expectedURLs, test.expectedCallCount)
			}
		})
	}
}
