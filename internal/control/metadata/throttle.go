package metadata

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	minRetryDelay = 200 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

var errThrottled = errors.New("an earlier request is in flight or has just failed")

// getRetryDelay returns a random delay whose limit doubles with failureCount.
func getRetryDelay(failureCount int) time.Duration {
	return rand.N(min(minRetryDelay<<min(failureCount, 8), maxRetryDelay))
}

// throttle allows one request at a time, and backs off after failures. Without
// it, the retries of a whole fleet that waits for a slow store keep it slow.
type throttle struct {
	mutex        sync.Mutex
	isBusy       bool
	failureCount int
	retryAt      time.Time
}

// call returns the result of request, or errThrottled without calling it.
func (t *throttle) call(request func() error) error {
	t.mutex.Lock()
	isAllowed := !t.isBusy && !time.Now().Before(t.retryAt)
	t.isBusy = t.isBusy || isAllowed
	t.mutex.Unlock()
	if !isAllowed {
		return errThrottled
	}
	err := request()

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isBusy = false; err == nil {
		t.failureCount = 0
	} else {
		t.retryAt = time.Now().Add(getRetryDelay(t.failureCount))
		t.failureCount++
	}
	return err
}

// allowRetry ends the present delay.
func (t *throttle) allowRetry() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.retryAt = time.Time{}
}
