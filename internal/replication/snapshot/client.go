package snapshot

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// maxErrorSize bounds the error message that is read from a donor.
const maxErrorSize = 4 << 10

var errStalled = fmt.Errorf("donor sent nothing for timeout=%s", stallTimeout)

// Client reads from one donor.
type Client struct {
	HTTPClient *http.Client
	// URL is the base URL of the donor's admin listener.
	URL       string
	ClusterID string
	Shard     int
	// followerID, unless empty, is the value of followerParameter.
	followerID string
	// observeProgress, unless nil, is called whenever bytes of a stream arrive.
	observeProgress func(size int)
}

// IsDiscontinuity reports whether err means that a donor can never continue the
// log from the requested position: it has purged it, or has another history.
func IsDiscontinuity(err error) bool {
	var response *jsonhttp.Error
	return errors.As(err, &response) && (response.StatusCode == http.StatusGone || response.StatusCode == http.StatusConflict)
}

// ReadLog calls visit for each frame after the given position that the donor
// knew to be committed when the request arrived. It verifies the hash chain.
func (c Client) ReadLog(ctx context.Context, after gtid.Position, visit func(frame.Frame) error) error {
	return c.readLog(ctx, "", after, visit)
}

// Contains reports whether a committed frame of the donor ends at position. It returns
// an error if the donor cannot tell, because it is behind position or has purged it.
func (c Client) Contains(ctx context.Context, position gtid.Position) (bool, error) {
	errHasSuccessor := errors.New("a frame follows the position")
	err := c.ReadLog(ctx, position, func(frame.Frame) error { return errHasSuccessor })
	if err == nil || errors.Is(err, errHasSuccessor) {
		return true, nil
	}
	if response, found := errors.AsType[*jsonhttp.Error](err); found && response.StatusCode == http.StatusConflict {
		return false, nil
	}
	return false, err
}

func (c Client) readLog(ctx context.Context, sessionID string, after gtid.Position, visit func(frame.Frame) error) error {
	query := url.Values{"after": {after.GTID.String()}, "hash": {strconv.FormatUint(after.Hash, 16)}, "session": {sessionID}}
	err := c.readStream(ctx, logPath, query, nil, func(body io.Reader) error {
		for reader := bufio.NewReaderSize(body, 64<<10); ; {
			next, err := frame.Read(reader)
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err != nil {
				return err
			}
			if next.Previous() != after {
				return fmt.Errorf("%w: previous=%s", frame.ErrCorrupt, next.Previous())
			}
			if err := visit(next); err != nil {
				return err
			}
			after = next.Position()
		}
	})
	if err != nil {
		return fmt.Errorf("read log after position=%s from donor=%s: %w", after, c.URL, err)
	}
	return nil
}

func (c Client) formatURL(path string, query url.Values) string {
	all := url.Values{"version": {strconv.Itoa(protocolVersion)}, "cluster_id": {c.ClusterID}, "shard": {strconv.Itoa(c.Shard)}}
	shard.CurrentBuild.Encode(all)
	if c.followerID != "" {
		all.Set(followerParameter, c.followerID)
	}
	for key, values := range query {
		all[key] = values
	}
	return c.URL + path + "?" + all.Encode()
}

// readStream passes a response body to read. It fails if the donor stalls. With a requestBody it is a POST.
func (c Client) readStream(ctx context.Context, path string, query url.Values, requestBody []byte, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer watchdog.Stop()
	method := http.MethodGet
	if requestBody != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, c.formatURL(path, query), bytes.NewReader(requestBody))
	if err != nil {
		return err
	}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := watchedReader{response.Body, watchdog, c.observeProgress}
	if response.StatusCode != http.StatusOK {
		failure := &jsonhttp.Error{StatusCode: response.StatusCode, Message: response.Status}
		_ = json.NewDecoder(io.LimitReader(body, maxErrorSize)).Decode(failure) // The status alone will do.
		return failure
	}
	return read(body)
}

// watchedReader runs the watchdog only while it waits for the donor.
type watchedReader struct {
	reader          io.Reader
	watchdog        *time.Timer
	observeProgress func(size int)
}

func (r watchedReader) Read(buffer []byte) (int, error) {
	r.watchdog.Reset(stallTimeout)
	defer r.watchdog.Stop()
	size, err := r.reader.Read(buffer)
	// A read that the watchdog has ended also returns the start of a chunk, which arrived a stallTimeout ago.
	if size > 0 && r.observeProgress != nil && (err == nil || errors.Is(err, io.EOF)) {
		r.observeProgress(size)
	}
	return size, err
}
