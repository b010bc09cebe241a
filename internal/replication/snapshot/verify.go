package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/jsonhttp"
)

const (
	// verificationPollTimeout is how long a donor holds a request for an unfinished verification.
	verificationPollTimeout = 10 * time.Second
	// maxNameListSize bounds a request that names an export's files.
	maxNameListSize = 64 << 20
)

// verification is a donor's check of one export against storage's own checksums.
type verification struct {
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// Verify has the donor read and check the export, except for the files of skippedNames.
// The checksums of a transfer prove only that the receiver has the donor's bytes; a Verify
// after the transfer proves that those were intact.
func (s *Session) Verify(ctx context.Context, skippedNames []string) error {
	for isDone := false; !isDone; {
		err := retry(ctx, func() (_ bool, err error) {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			isDone, err = jsonhttp.Call[bool](ctx, s.client.HTTPClient, http.MethodPost, s.client.formatURL(s.getPath()+"/verification", nil), skippedNames)
			return false, err
		})
		if err != nil {
			return fmt.Errorf("verify snapshot on donor=%s: %w", s.client.URL, err)
		}
	}
	return nil
}

// pollVerification starts the session's verification unless it is running, and
// reports whether it has succeeded.
func (d *Donor) pollVerification(request *http.Request) (isDone bool, err error) {
	var skippedNames []string
	if err := json.NewDecoder(io.LimitReader(request.Body, maxNameListSize)).Decode(&skippedNames); err != nil && !errors.Is(err, io.EOF) {
		return false, jsonhttp.Errorf(http.StatusBadRequest, "parse the names to skip: %v", err)
	}
	started, err := d.startVerification(request.PathValue("session"), skippedNames)
	if err != nil {
		return false, err
	}
	select {
	case <-started.done:
		return true, started.err
	case <-time.After(verificationPollTimeout):
		return false, nil
	case <-request.Context().Done():
		return false, request.Context().Err()
	}
}

func (d *Donor) startVerification(id string, skippedNames []string) (*verification, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found, err := d.findExport(id)
	if err != nil {
		return nil, err
	}
	if found.verification != nil {
		return found.verification, nil
	}
	// It reads as fast as a transfer would, but takes no bandwidth from one.
	var limiter *rate.Limiter
	if shared := d.options.Limiter; shared != nil {
		limiter = rate.NewLimiter(shared.Limit(), shared.Burst())
	}
	started := &verification{done: make(chan struct{})}
	d.work.Go(func() {
		defer close(started.done)
		_, started.err = d.options.Engine.VerifyExport(found.ctx, d.getPath(id, ""), limiter, skippedNames...)
	})
	found.verification = started
	return started, nil
}
