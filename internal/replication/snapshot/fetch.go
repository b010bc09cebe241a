package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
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
	spoolInterval  = 250 * time.Millisecond
	// maxUnsyncedSize bounds the spool's memory.
	maxUnsyncedSize = 4 << 20
	// One sync of the spool, which no segment splits, also takes at most 1/unsyncedShare of ReserveSize.
	unsyncedShare = 8
	// A donor that fails is waited for, from its last byte, as long as its transfer had taken, up to maxDonorWait,
	// and for maxSessionCount sessions. Another donor has other files, and would start from nothing.
	maxDonorWait    = 15 * time.Minute
	maxSessionCount = 8
	// donorFileName holds the URL of the donor whose files are in the staging directory, and on a second line its last session.
	donorFileName = "donor"
)

var (
	errNoRoom            = errors.New("make room for the snapshot")
	errNoRoomBesideSpool = errors.New("continue beside the spooled log")
	errRejected          = errors.New("reject the donor's checkpoint")
)

// FetchOptions configures Fetch.
type FetchOptions struct {
	FS vfs.FS
	// Directory is the data directory's staging directory.
	Directory  string
	HTTPClient *http.Client
	// DonorURLs returns the base URLs of the current candidates, best first.
	DonorURLs func() []string
	// IsDistant, unless nil, marks the donors that are not asked while a nearer one is only busy.
	IsDistant func(url string) bool
	ClusterID string
	Shard     int
	// MakeRoom, unless nil, is called with the bytes that a transfer is about to
	// add to the disk, at its start and then repeatedly, since others may share the disk. An error
	// at the start ends Fetch. A later one starts a new session, which empties the spool.
	MakeRoom func(missingSize int64) error
	// ReserveSize, unless 0, is the free space in bytes with which a spooled log of any size can be applied,
	// segment by segment. MakeRoom is also asked for that, or for the spooled log's size if that is less.
	ReserveSize int64
	// ValidateCheckpoint, unless nil, is called before each transfer. After an error, Fetch tries another donor.
	// Calls may be concurrent.
	ValidateCheckpoint func(gtid.Checkpoint) error
	// OpenStorage opens the staged storage. It is required if ValidateCheckpoint can return a *BehindError.
	OpenStorage func(directory string) (*storage.Engine, error)
	Logger      *slog.Logger
}

// Fetch fills options.Directory with a verified, durable copy of a donor's storage, and a
// log of the committed frames after it, ready for datadir's InstallStaging. It
// asks the donors until one succeeds or ctx ends. Bytes that an earlier
// attempt or process received are kept if the current donor has the same.
func Fetch(ctx context.Context, options FetchOptions) error {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.MakeRoom == nil {
		options.MakeRoom = func(int64) error { return nil }
	}
	search := donorSearch{FetchOptions: options, candidates: map[string]*candidate{}, lastErr: errors.New("no donor is available")}
	var next transfer
	if url, sessionID := options.readStagedDonor(); slices.Contains(options.DonorURLs(), url) {
		next.client = search.getCandidate(url).client
		next.startedAt, next.progressAt = options.measureStagedTransfer()
		if sessionID != "" {
			next.client.deleteSession(ctx, sessionID) // A crash has left it open.
		}
	}
	for ; ; next = (transfer{}) {
		if next.getRemainingWait() <= 0 {
			found, err := search.findOffer(ctx)
			if err != nil {
				return err
			}
			next = transfer{client: found.client, offer: found, startedAt: time.Now()}
			if url, _ := options.readStagedDonor(); url == found.client.URL {
				next.startedAt, next.progressAt = options.measureStagedTransfer()
			}
		}
		err := options.runTransfer(ctx, next)
		if err == nil || errors.Is(err, errNoRoom) {
			return err
		}
		if ctx.Err() == nil {
			search.recordFailure(search.getCandidate(next.client.URL), err)
		}
	}
}

// transfer is a series of sessions with one donor.
type transfer struct {
	client Client
	// offer is the first session, unless it has yet to be requested.
	offer                 offer
	startedAt, progressAt time.Time
}

// getRemainingWait returns how much longer the donor is worth waiting for.
func (t *transfer) getRemainingWait() time.Duration {
	return time.Until(t.progressAt.Add(min(max(t.progressAt.Sub(t.startedAt), 0), maxDonorWait)))
}

// readStagedDonor returns empty strings after an error, since any choice of donor is correct.
func (o FetchOptions) readStagedDonor() (url, sessionID string) {
	contents, _ := fsutil.ReadFile(o.FS, o.FS.PathJoin(o.Directory, donorFileName))
	url, sessionID, _ = strings.Cut(string(contents), "\n")
	return url, sessionID
}

// measureStagedTransfer estimates from the staged files when their transfer began, and when it last made progress.
func (o FetchOptions) measureStagedTransfer() (startedAt, progressAt time.Time) {
	files, _ := listFiles(o.FS, datadir.Layout{FS: o.FS, Path: o.Directory}.StoragePath(), "")
	now := time.Now()
	first, last := now.UnixNano(), int64(0)
	for _, file := range files {
		first, last = min(first, file.ModifiedAtNs), max(last, min(file.ModifiedAtNs, now.UnixNano()))
	}
	return time.Unix(0, first), time.Unix(0, last)
}

// runTransfer runs sessions until one succeeds, or the donor is not worth waiting for.
func (o FetchOptions) runTransfer(ctx context.Context, t transfer) error {
	for sessionCount := 0; ; t.offer = (offer{}) {
		var err error
		if t.offer.Session == nil {
			t.offer, err = o.requestOffer(ctx, t.client, max(exportHedgeDelay, t.getRemainingWait()))
		}
		if err == nil {
			if err = t.offer.use(ctx, func(ctx context.Context, _ *Session) error { return o.receiveOffer(ctx, t.offer) }); err == nil {
				o.Logger.Info("snapshot received", "donor", t.client.URL, "duration", time.Since(t.startedAt))
				return nil
			}
			o.Logger.Warn("snapshot interrupted", "donor", t.client.URL, "error", err)
			sessionCount, t.progressAt = sessionCount+1, *t.offer.progressAt.Load()
		}
		isFinal := errors.Is(err, errNoRoom) || errors.Is(err, errRejected) || errors.Is(err, storage.ErrCorrupt) || sessionCount == maxSessionCount
		if isFinal || t.getRemainingWait() <= 0 || !wakeup.Sleep(ctx, minSessionDelay) {
			return err
		}
	}
}

func (o FetchOptions) receiveOffer(ctx context.Context, source offer) error {
	o.Logger.Info("snapshot started", "donor", source.client.URL, "gtid", source.Checkpoint.Position().GTID.String(), "size", SumSizes(source.Files))
	r := &receiver{Layout: datadir.Layout{FS: o.FS, Path: o.Directory}, session: source.Session, makeRoom: o.MakeRoom, reserveSize: o.ReserveSize}
	if err := r.receive(ctx); err != nil || source.target.Sequence == 0 {
		return err
	}
	if err := r.advanceStorage(ctx, source.target, o.OpenStorage); err != nil {
		return fmt.Errorf("%w: advance its storage to position=%s: %w", errRejected, source.target, err)
	}
	return nil
}

// receiver writes one session to the staging directory.
type receiver struct {
	datadir.Layout
	session     *Session
	target      *Target
	makeRoom    func(missingSize int64) error
	reserveSize int64
}

func (r *receiver) receive(ctx context.Context) (err error) {
	r.target, err = NewTarget(r.FS, r.StoragePath(), r.session.Files)
	if err := errors.Join(err, r.FS.RemoveAll(r.LogPath())); err != nil {
		return err
	}
	if err := r.makeRoom(r.target.getMissingSize()); err != nil {
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	if err := fsutil.WriteFile(r.FS, r.FS.PathJoin(r.Path, donorFileName), []byte(r.session.client.URL+"\n"+r.session.SessionID)); err != nil {
		return err
	}
	// RetentionSize only sizes the segments. The node purges none before storage has flushed all its frames.
	spool, err := wal.Open(wal.Options{FS: r.FS, Directory: r.LogPath(), CacheSize: 1, RetentionSize: r.reserveSize})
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
		for isComplete := false; !isComplete; {
			select {
			case <-filesDone:
				// The snapshot is complete with any prefix of the log, and the
				// node's parent supplies the rest. Close reports a disk error.
				_, _ = r.spoolLog(ctx, spool)
				isComplete = true
			case <-time.After(spoolInterval):
				if err := retry(ctx, func() (bool, error) { return r.spoolLog(ctx, spool) }); err != nil {
					return err
				}
			}
			if err := r.checkRoomBesideSpool(spool); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(group.Wait(), spool.Sync(), spool.Close())
}

// checkRoomBesideSpool returns an error unless the disk has room for the rest of the files, and then for applying spool.
func (r *receiver) checkRoomBesideSpool(spool *wal.Log) error {
	unsyncedSize := int64(spool.UnsyncedSize())
	size := spool.Size() + unsyncedSize
	if err := r.makeRoom(r.target.getMissingSize() + unsyncedSize + min(size, r.reserveSize)); err != nil {
		return fmt.Errorf("%w of size=%d: %w", errNoRoomBesideSpool, size, err)
	}
	return nil
}

// receiveFiles copies the storage and checks its own checksums, so that a
// donor's damage does not spread.
func (r *receiver) receiveFiles(ctx context.Context) error {
	concurrency := streamCount
	if r.session.isDatagram.Load() {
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
	syncSize := min(cmp.Or(r.reserveSize/unsyncedShare, maxUnsyncedSize), maxUnsyncedSize)
	err = r.session.client.readLog(ctx, r.session.SessionID, spool.Last(), func(next frame.Frame) error {
		if err := spool.Append(next); err != nil {
			return err
		}
		if hasProgress = true; int64(spool.UnsyncedSize()) > syncSize {
			return errors.Join(spool.Sync(), spool.Maintain(0), r.checkRoomBesideSpool(spool))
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
