package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
)

const (
	// streamCount is how many parts travel at once. The streams hide the round
	// trip between parts, and the stall of one connection after a loss; see
	// journal/snapshots-and-backups.md.
	streamCount = 32
	// datagramStreamCount suffices on the datagram transport. More would crowd live streams out of a long link.
	datagramStreamCount = 3
	// A small snapshot gets small parts, so that every stream has several.
	minPartSize    = 4 << 20
	partsPerStream = 4
	// The delay between passes over the donors doubles, because each attempt
	// makes a donor flush its storage.
	minPassDelay  = 250 * time.Millisecond
	maxPassDelay  = 8 * time.Second
	spoolInterval = 250 * time.Millisecond
	// maxUnsyncedSize bounds the spool's memory.
	maxUnsyncedSize = 4 << 20
)

var errNoRoom = errors.New("make room for the snapshot")

// FetchOptions configures Fetch.
type FetchOptions struct {
	FS vfs.FS
	// Directory is the data directory's staging directory.
	Directory  string
	HTTPClient *http.Client
	// DonorURLs returns the base URLs of the current candidates, best first.
	DonorURLs func() []string
	ClusterID string
	Shard     int
	// MakeRoom, unless nil, is called with the bytes that a transfer is about to
	// add to the disk. Its error ends Fetch.
	MakeRoom func(missingSize int64) error
	Logger   *slog.Logger
}

// Fetch fills options.Directory with a verified, durable copy of a donor's storage, and a
// log of the committed frames after it, ready for datadir's InstallStaging. It
// tries the donors in turn until one succeeds or ctx ends. Bytes that an earlier
// attempt or process received are kept if the current donor has the same.
func Fetch(ctx context.Context, options FetchOptions) error {
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	staging := datadir.Layout{FS: options.FS, Path: options.Directory}
	lastErr := errors.New("no donor is available")
	for delay := minPassDelay; ; delay = min(2*delay, maxPassDelay) {
		for _, url := range options.DonorURLs() {
			start := time.Now()
			client := Client{HTTPClient: options.HTTPClient, URL: url, ClusterID: options.ClusterID, Shard: options.Shard}
			r := &receiver{Layout: staging, makeRoom: options.MakeRoom}
			err := client.WithSession(r.traceTransport(ctx), func(ctx context.Context, session *Session) error {
				logger.Info("snapshot started", "donor", url, "gtid", session.Checkpoint.Position().GTID.String(), "size", SumSizes(session.Files))
				r.session = session
				return r.receive(ctx)
			})
			if err == nil {
				logger.Info("snapshot received", "donor", url, "duration", time.Since(start))
				return nil
			}
			if errors.Is(err, errNoRoom) {
				return err
			}
			if ctx.Err() != nil {
				break
			}
			lastErr = err
			logger.Warn("snapshot failed; trying the next donor", "donor", url, "error", err)
		}
		if !wakeup.Sleep(ctx, delay) {
			// A donor's damage must not be taken for damage of this node's own data.
			return fmt.Errorf("fetch snapshot: %w; last failure: %s", ctx.Err(), lastErr.Error())
		}
	}
}

// receiver writes one session to the staging directory.
type receiver struct {
	datadir.Layout
	session    *Session
	target     *Target
	makeRoom   func(missingSize int64) error
	isDatagram atomic.Bool
}

// traceTransport makes the requests of ctx set isDatagram.
func (r *receiver) traceTransport(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { r.isDatagram.Store(network.IsDatagram(info.Conn)) },
	})
}

func (r *receiver) receive(ctx context.Context) (err error) {
	r.target, err = NewTarget(r.FS, r.StoragePath(), r.session.Files)
	if err := errors.Join(err, r.FS.RemoveAll(r.LogPath())); err != nil {
		return err
	}
	if r.makeRoom != nil {
		if err := r.makeRoom(SumSizes(r.session.Files) - r.target.sumOldSizes()); err != nil {
			return fmt.Errorf("%w: %w", errNoRoom, err)
		}
	}
	spool, err := wal.Open(wal.Options{FS: r.FS, Directory: r.LogPath(), CacheSize: 1})
	if err != nil {
		return err
	}
	if err := spool.Reset(r.session.Checkpoint); err != nil {
		return errors.Join(err, spool.Close())
	}
	group, ctx := errgroup.WithContext(ctx)
	filesDone := make(chan struct{})
	group.Go(func() error {
		defer close(filesDone)
		return r.receiveFiles(ctx)
	})
	group.Go(func() error {
		for {
			select {
			case <-filesDone:
				// The snapshot is complete with any prefix of the log, and the
				// node's parent supplies the rest. Close reports a disk error.
				_, _ = r.spoolLog(ctx, spool)
				return nil
			case <-time.After(spoolInterval):
				if err := retry(ctx, func() (bool, error) { return r.spoolLog(ctx, spool) }); err != nil {
					return err
				}
			}
		}
	})
	return errors.Join(group.Wait(), spool.Sync(), spool.Close())
}

// receiveFiles copies the storage and checks its own checksums, so that a
// donor's damage does not spread.
func (r *receiver) receiveFiles(ctx context.Context) error {
	concurrency := streamCount
	if r.isDatagram.Load() {
		concurrency = datagramStreamCount
	}
	partSize := min(max(SumSizes(r.session.Files)/int64(concurrency*partsPerStream), minPartSize), MaxPartSize)
	parts := Split(r.session.Files, partSize/maxChunkSize*maxChunkSize)
	err := RunStreams(ctx, concurrency, len(parts), func(ctx context.Context, index int) error { return r.receivePart(ctx, parts[index]) })
	if err != nil {
		return err
	}
	_, err = storage.VerifyExport(ctx, r.FS, r.StoragePath(), nil)
	return err
}

func (r *receiver) spoolLog(ctx context.Context, spool *wal.Log) (hasProgress bool, err error) {
	err = r.session.client.readLog(ctx, r.session.SessionID, spool.Last(), func(next frame.Frame) error {
		if err := spool.Append(next); err != nil {
			return err
		}
		if hasProgress = true; spool.UnsyncedSize() > maxUnsyncedSize {
			return errors.Join(spool.Sync(), spool.Maintain(0))
		}
		return nil
	})
	return hasProgress, err
}

// receivePart keeps the bytes of part that are on disk if the donor has the
// same. A name proves nothing: each donor numbers its own files, and an
// interrupted transfer leaves holes.
func (r *receiver) receivePart(ctx context.Context, part Part) error {
	old, actual, err := r.target.ReadOldPrefix(part)
	if err != nil {
		return err
	}
	if old.Size > 0 {
		expected, err := r.session.GetDigest(ctx, old)
		if err != nil {
			return err
		}
		if actual == expected {
			part = part.skip(old.Size)
		}
	}
	return r.target.WritePart(part, func(output io.Writer) error { return r.session.CopyPart(ctx, part, output) })
}
