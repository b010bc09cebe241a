package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
)

const (
	// callTimeout bounds an export or a digest, which wait for the donor's disk.
	callTimeout   = time.Minute
	closeTimeout  = time.Second
	renewInterval = defaultSessionTimeout / 5
	// maxAttemptCount is how often a request may fail in a row before the donor is given up.
	maxAttemptCount = 3
	retryDelay      = 100 * time.Millisecond
)

// errSessionStalled is not retried, since the fault is not that of one connection.
var errSessionStalled = errors.New("no stream of the session makes progress")

// Session is a receiver's hold on one export.
type Session struct {
	Manifest
	client Client
	// progressAt is when the last bytes of a part, or the last digest, arrived.
	progressAt atomic.Pointer[time.Time]
	// receivedSize counts the bytes of all streams but the log's.
	receivedSize atomic.Int64
	// isDatagram is true if the donor is reached over the datagram transport.
	isDatagram atomic.Bool
}

func (s *Session) recordProgress() { s.progressAt.Store(new(time.Now())) }

// observeClient returns a client whose streams count as progress.
func (s *Session) observeClient() Client {
	client := s.client
	client.observeProgress = func(size int) {
		s.recordProgress()
		s.receivedSize.Add(int64(size))
	}
	return client
}

// readChunks passes read the data of the session's stream at path.
func (s *Session) readChunks(ctx context.Context, path string, query url.Values, requestBody []byte, read func(io.Reader) error) error {
	return s.observeClient().readStream(ctx, s.getPath()+path, query, requestBody, func(body io.Reader) error {
		return read(&chunkReader{body: body, buffer: make([]byte, maxChunkSize)})
	})
}

// WithSession has the donor export its storage, and keeps that export until use returns.
func (c Client) WithSession(ctx context.Context, use func(context.Context, *Session) error) error {
	session, err := c.openSession(ctx, callTimeout)
	if err != nil {
		return err
	}
	return session.use(ctx, use)
}

// openSession has the donor export its storage. The caller must use or delete the session.
func (c Client) openSession(ctx context.Context, exportTimeout time.Duration) (_ *Session, err error) {
	session := &Session{client: c}
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { session.isDatagram.Store(network.IsDatagram(info.Conn)) },
	})
	if session.Manifest, err = call[Manifest](ctx, c, http.MethodPost, sessionsPath, nil); err == nil {
		if err = session.validate(); err != nil && namePattern.MatchString(session.SessionID) {
			c.deleteSession(ctx, session.SessionID)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("start snapshot on donor=%s: %w", c.URL, err)
	}
	session.recordProgress()
	return session, nil
}

// use renews the session while read runs, and then deletes it.
func (s *Session) use(ctx context.Context, read func(context.Context, *Session) error) error {
	ctx, cancel := context.WithCancel(ctx)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		s.renewUntilDone(ctx)
	}()
	err := read(ctx, s)
	cancel()
	<-closed
	return err
}

// renewUntilDone keeps the session until ctx ends. It ignores errors: transfers
// notice a lost session, and the donor expires one that is not deleted.
func (s *Session) renewUntilDone(ctx context.Context) {
	for wakeup.Sleep(ctx, renewInterval) {
		renewCtx, cancel := context.WithTimeout(ctx, renewInterval)
		_, _ = call[struct{}](renewCtx, s.client, http.MethodPost, s.getPath(), nil)
		cancel()
	}
	s.client.deleteSession(ctx, s.SessionID)
}

// deleteSession frees a transfer slot of the donor, which would otherwise expire.
func (c Client) deleteSession(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_, _ = call[struct{}](ctx, c, http.MethodDelete, formatSessionPath(id), nil)
}

// GetDigest returns the hexadecimal SHA-256 of the donor's bytes of part.
func (s *Session) GetDigest(ctx context.Context, part Part) (digest string, err error) {
	err = retry(ctx, func() (bool, error) {
		digest, err = call[string](ctx, s.client, http.MethodGet, s.getPath()+"/digest", part.formatQuery())
		return false, err
	})
	if err == nil {
		s.recordProgress()
	}
	return digest, err
}

// CopyPart writes the verified bytes of part to output. After a broken
// connection or a corrupt chunk it resumes where it was.
func (s *Session) CopyPart(ctx context.Context, part Part, output io.Writer) error {
	if part.Size == 0 {
		return nil
	}
	buffer := make([]byte, min(maxChunkSize, part.Size))
	client := s.observeClient()
	var writeErr error
	isRetry := false
	err := retry(ctx, func() (hasProgress bool, err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if isRetry {
			defer s.limitRetry(cancel).Stop()
		}
		isRetry = true
		err = client.readStream(ctx, s.getPath()+"/part", part.formatQuery(), nil, func(body io.Reader) error {
			for part.Size > 0 {
				data, err := readChunk(body, part.Offset, buffer[:min(maxChunkSize, part.Size)])
				if err != nil {
					return err
				}
				if _, writeErr = output.Write(data); writeErr != nil {
					return nil
				}
				part, hasProgress = part.skip(int64(len(data))), true
			}
			_, _ = body.Read(buffer) // Reading the end of the body lets the connection be reused.
			return nil
		})
		if err != nil && time.Since(*s.progressAt.Load()) >= stallTimeout {
			err = fmt.Errorf("%w: %w", errSessionStalled, err)
		}
		return hasProgress, err
	})
	if err != nil {
		return fmt.Errorf("read snapshot file=%s at offset=%d from donor=%s: %w", part.Name, part.Offset, s.client.URL, err)
	}
	return writeErr
}

// limitRetry cancels a repeated request once the session has stalled. With a stallTimeout of its own, it would wait twice for a silent donor.
func (s *Session) limitRetry(cancel context.CancelFunc) *time.Timer {
	progressAt := s.progressAt.Load()
	return time.AfterFunc(time.Until(progressAt.Add(stallTimeout)), func() {
		if s.progressAt.Load() == progressAt {
			cancel()
		}
	})
}

func (p Part) formatQuery() url.Values {
	return url.Values{"name": {p.Name}, "offset": {strconv.FormatInt(p.Offset, 10)}, "size": {strconv.FormatInt(p.Size, 10)}}
}

func (s *Session) getPath() string { return formatSessionPath(s.SessionID) }

func formatSessionPath(id string) string { return sessionsPath + "/" + url.PathEscape(id) }

func call[Response any](ctx context.Context, c Client, method, path string, query url.Values) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return jsonhttp.Call[Response](ctx, c.HTTPClient, method, c.formatURL(path, query), nil)
}

// retry repeats attempt until it succeeds, is refused, or fails maxAttemptCount
// times without progress.
func retry(ctx context.Context, attempt func() (hasProgress bool, err error)) error {
	for failureCount := 1; ; failureCount++ {
		hasProgress, err := attempt()
		if hasProgress {
			failureCount = 0
		}
		isFinal := jsonhttp.IsRefusal(err) || errors.Is(err, errSessionStalled) || errors.Is(err, errNoRoomBesideSpool)
		if err == nil || isFinal || failureCount == maxAttemptCount || !wakeup.Sleep(ctx, retryDelay) {
			return err
		}
	}
}
