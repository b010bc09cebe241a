//go:build !linux

package eventloop

import (
	"errors"
	"time"
)

// NewPoller fails.
func NewPoller(time.Duration) (Poller, error) {
	return nil, errors.New("serving clients requires Linux")
}
