package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/jsonhttp"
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

// Session is a receiver's hold on one export.
type Session struct {
	Manifest
	client Client
}

// WithSession has the donor export its storage, and keeps that export until use returns.
func (c Client) WithSession(ctx context.Context, use func(context.Context, *Session) error) error {
	manifest, err := call[Manifest](ctx, c, http.MethodPost, sessionsPath, nil)
	if err == nil {
		err = manifest.validate()
	}
	if err != nil {
		return fmt.Errorf("start snapshot on donor=%s: %w", c.URL, err)
	}
	session := &Session{Manifest: manifest, client: c}
	ctx, cancel := context.WithCancel(ctx)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		session.renewUntilDone(ctx)
	}()
	err = use(ctx, session)
	cancel()
	<-closed
	return err
}

// renewUntilDone keeps the session until ctx ends. It ignores errors: transfers
// notice a lost session, and the donor expires one that is not deleted.
func (s *Session) renewUntilDone(ctx context.Context) {
	for sleep(ctx, renewInterval) == nil {
		renewCtx, cancel := context.WithTimeout(ctx, renewInterval)
		_, _ = call[struct{}](renewCtx, s.client, http.MethodPost, s.getPath(), nil)
		cancel()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_, _ = call[struct{}](ctx, s.client, http.MethodDelete, s.getPath(), nil)
}

// ForEachFile calls transfer with the index of each file, streamCount at once,
// and stops at the first error. It starts with the largest files, so that no
// stream is left to finish one alone.
func (s *Session) ForEachFile(ctx context.Context, streamCount int, transfer func(ctx context.Context, index int) error) error {
	indexes := make([]int, len(s.Files))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(s.Files[b].Size, s.Files[a].Size) })
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(streamCount)
	for _, index := range indexes {
		if groupCtx.Err() == nil {
			group.Go(func() error { return transfer(groupCtx, index) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// GetDigest returns the hexadecimal SHA-256 of the first size bytes of a file.
func (s *Session) GetDigest(ctx context.Context, index int, size int64) (string, error) {
	path := s.getPath() + "/digests/" + strconv.Itoa(index)
	return call[string](ctx, s.client, http.MethodGet, path, url.Values{"size": {strconv.FormatInt(size, 10)}})
}

// CopyFile writes the verified bytes of a file from offset to output. After a
// broken connection or a corrupt chunk it resumes where it was.
func (s *Session) CopyFile(ctx context.Context, index int, offset int64, output io.Writer) error {
	file := s.Files[index]
	if offset == file.Size {
		return nil
	}
	path, buffer := s.getPath()+"/files/"+strconv.Itoa(index), make([]byte, min(maxChunkSize, file.Size))
	var writeErr error
	err := retry(ctx, func() (hasProgress bool, err error) {
		err = s.client.readStream(ctx, path, url.Values{"offset": {strconv.FormatInt(offset, 10)}}, func(body io.Reader) error {
			for offset < file.Size {
				data, err := readChunk(body, offset, buffer[:min(maxChunkSize, file.Size-offset)])
				if err != nil {
					return err
				}
				if _, writeErr = output.Write(data); writeErr != nil {
					return nil
				}
				offset, hasProgress = offset+int64(len(data)), true
			}
			_, _ = body.Read(buffer) // Reading the end of the body lets the connection be reused.
			return nil
		})
		return hasProgress, err
	})
	if err != nil {
		return fmt.Errorf("read snapshot file=%s at offset=%d from donor=%s: %w", file.Name, offset, s.client.URL, err)
	}
	return writeErr
}

func (s *Session) getPath() string { return sessionsPath + "/" + url.PathEscape(s.SessionID) }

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
		if err == nil || jsonhttp.IsRefusal(err) || failureCount == maxAttemptCount || sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
