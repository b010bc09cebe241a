package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/datadir"
	"example.com/cascade/internal/frame"
	"example.com/cascade/internal/fsutil"
	"example.com/cascade/internal/wal"
)

const (
	// streamCount is how many files travel at once. The streams hide the round
	// trip between files, and the stall of one connection after a loss; see
	// journal/snapshots-and-backups.md.
	streamCount = 32
	// The delay between passes over the donors doubles, because each attempt
	// makes a donor flush its storage.
	minPassDelay  = 250 * time.Millisecond
	maxPassDelay  = 8 * time.Second
	spoolInterval = 250 * time.Millisecond
	// maxUnsyncedSize bounds the spool's memory.
	maxUnsyncedSize = 4 << 20
	// writebackSize is how much of a file is written before its writeback starts.
	writebackSize = 2 << 20
)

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
	Logger    *slog.Logger
}

// Fetch fills options.Directory with a durable copy of a donor's storage, and a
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
			err := client.WithSession(ctx, func(ctx context.Context, session *Session) error {
				logger.Info("snapshot started", "donor", url, "gtid", session.Checkpoint.Position().GTID.String(), "size", session.SumSizes())
				return (&receiver{staging, session}).receive(ctx)
			})
			if err == nil {
				logger.Info("snapshot received", "donor", url, "duration", time.Since(start))
				return nil
			}
			if ctx.Err() != nil {
				break
			}
			lastErr = err
			logger.Warn("snapshot failed; trying the next donor", "donor", url, "error", err)
		}
		if err := sleep(ctx, delay); err != nil {
			return fmt.Errorf("fetch snapshot: %w; last failure: %w", err, lastErr)
		}
	}
}

// receiver writes one session to the staging directory.
type receiver struct {
	datadir.Layout
	session *Session
}

func (r *receiver) receive(ctx context.Context) error {
	if err := errors.Join(r.removeUnlistedFiles(), r.FS.RemoveAll(r.LogPath())); err != nil {
		return err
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
		return r.session.ForEachFile(ctx, streamCount, r.receiveFile)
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

func (r *receiver) removeUnlistedFiles() error {
	isListed := map[string]bool{}
	for _, file := range r.session.Files {
		isListed[file.Name] = true
	}
	existing, err := listFiles(r.FS, r.StoragePath(), "")
	for _, file := range existing {
		if !isListed[file.Name] {
			err = errors.Join(err, fsutil.RemoveAll(r.FS, r.FS.PathJoin(r.StoragePath(), file.Name)))
		}
	}
	return err
}

func (r *receiver) receiveFile(ctx context.Context, index int) error {
	path := r.FS.PathJoin(r.StoragePath(), r.session.Files[index].Name)
	if err := fsutil.CreateDirectory(r.FS, r.FS.PathDir(path)); err != nil {
		return err
	}
	output, err := r.openMatchingPrefix(ctx, index, path)
	if err != nil {
		return err
	}
	if err = r.session.CopyFile(ctx, index, output.size, output); err == nil {
		err = errors.Join(output.file.Sync(), fsutil.SyncDirectory(r.FS, r.FS.PathDir(path)))
	}
	return errors.Join(err, output.file.Close())
}

// openMatchingPrefix opens path for appending, and first empties it unless it is
// a prefix of the donor's file. A name proves nothing: each donor numbers its
// own files, and a crash can leave holes.
func (r *receiver) openMatchingPrefix(ctx context.Context, index int, path string) (*appender, error) {
	file, err := r.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	isPrefix := err == nil && info.Size() == 0
	if err == nil && !isPrefix && info.Size() <= r.session.Files[index].Size {
		expected, donorErr := r.session.GetDigest(ctx, index, info.Size())
		actual, localErr := computeDigest(ctx, file, info.Size())
		err = errors.Join(donorErr, localErr)
		isPrefix = err == nil && actual == expected
	}
	if isPrefix {
		return &appender{file: file, size: info.Size()}, nil
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	file, err = r.FS.Create(path, vfs.WriteCategoryUnspecified)
	return &appender{file: file}, err
}

// appender extends a file, and overlaps its writeback with the transfer.
type appender struct {
	file vfs.File
	size int64
}

func (a *appender) Write(data []byte) (int, error) {
	oldSize := a.size
	writtenSize, err := a.file.WriteAt(data, a.size)
	if a.size += int64(writtenSize); err == nil && a.size/writebackSize > oldSize/writebackSize {
		_, err = a.file.SyncTo(a.size)
	}
	return writtenSize, err
}
