//go:build !linux

package eventloop

import "errors"

// NewPoller fails.
func NewPoller() (Poller, error) { return nil, errors.New("serving clients requires Linux") }
