package hedge

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var (
	errUnavailable = errors.New("unavailable")
	errRefused     = errors.New("refused")
)

// server answers after latency, with err.
type server struct {
	latency time.Duration
	err     error
}

func TestDo(t *testing.T) {
	const delay, timeout = 100 * time.Millisecond, 10 * time.Second
	working, dead, silent := server{}, server{err: errUnavailable}, server{latency: time.Hour}
	testCases := []struct {
		name             string
		servers          []server
		expectedIndex    int
		expectedError    error
		expectedDuration time.Duration
	}{
		{"the preferred server answers", []server{working, working}, 0, nil, 0},
		{"a dead server costs no delay", []server{dead, working}, 1, nil, 0},
		{"a silent server costs one delay", []server{silent, working}, 1, nil, delay},
		{"a slow server can still answer", []server{{latency: 5 * delay}, silent}, 0, nil, 5 * delay},
		{"a final error is an answer", []server{dead, {err: errRefused}}, 1, errRefused, 0},
		{"attempts after the first round are paced", []server{dead, dead}, 0, errUnavailable, 2 * delay},
		{"the context bounds the wait", []server{silent, silent}, 0, context.DeadlineExceeded, timeout},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				policy := Policy{
					TargetCount: len(testCase.servers), Preferred: &atomic.Int32{}, Delay: delay, MaxAttempts: 4,
					IsFinal: func(err error) bool { return errors.Is(err, errRefused) },
				}
				start := time.Now()
				index, err := Do(ctx, policy, func(ctx context.Context, index int) (int, error) {
					select {
					case <-time.After(testCase.servers[index].latency):
						return index, testCase.servers[index].err
					case <-ctx.Done():
						return 0, ctx.Err()
					}
				})
				if index != testCase.expectedIndex || !errors.Is(err, testCase.expectedError) || time.Since(start) != testCase.expectedDuration {
					t.Errorf("Do() = %d, %v after %v; expected %d, %v after %v",
						index, err, time.Since(start), testCase.expectedIndex, testCase.expectedError, testCase.expectedDuration)
				}
				if preferred := int(policy.Preferred.Load()); preferred != testCase.expectedIndex {
					t.Errorf("preferred index = %d; expected %d", preferred, testCase.expectedIndex)
				}
			})
		})
	}
}

func TestCallAllWaitsForOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, delays := time.Now(), []time.Duration{3 * time.Second, time.Second, 3 * time.Second}
		results := CallAll(delays, func(delay time.Duration) time.Duration {
			time.Sleep(delay)
			return delay
		})
		if elapsed := time.Since(start); elapsed != 3*time.Second || !slices.Equal(results, delays) {
			t.Errorf("results=%v after elapsed=%s, expected %v after 3s", results, elapsed, delays)
		}
	})
}
