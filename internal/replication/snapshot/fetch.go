package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
)

const (
	// A donor that fails is waited for, from its last byte, as long as another donor would need to repeat its work,
	// up to maxDonorWait, and for maxSessionCount sessions.
	maxDonorWait    = 15 * time.Minute
	maxSessionCount = 8
	// donorFileName holds the URL of the donor whose files are in the staging directory, and on a second line its last session.
	donorFileName = "donor"
)

var (
	errNoRoom            = errors.New("make room for the snapshot")
	errNoRoomBesideSpool = errors.New("continue beside the spooled log")
	errForwarderFailed   = errors.New("receive a forwarded snapshot")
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
	// IsPaced makes the transfer yield to the disk's other users. It then uses few streams for a donor that matches IsNearby.
	IsPaced  bool
	IsNearby func(url string) bool
	// Forwarder, unless nil, passes the snapshot on. With FollowerID, the node's ID, Fetch also accepts the forwarded snapshot of a nearby node.
	Forwarder  *Forwarder
	FollowerID string
	ClusterID  string
	Shard      int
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
	defer options.Forwarder.startFetch()()
	search := donorSearch{FetchOptions: options, candidates: map[string]*candidate{}, lastErr: errors.New("no donor is available")}
	var next transfer
	if url, sessionID := options.readStagedDonor(); slices.Contains(options.DonorURLs(), url) {
		next.client = search.getCandidate(url).client
		next.startedAt, next.progressAt = options.measureStagedTransfer()
		next.repeatedShare = measureRepeatedShare(options.getStaging())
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
		if errors.Is(err, errForwarderFailed) {
			wakeup.Sleep(ctx, minSessionDelay) // It has probably lost its own donor, and will forward the next one's snapshot.
		} else if ctx.Err() == nil {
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
	// repeatedShare is the result of measureRepeatedShare after the last session.
	repeatedShare float64
}

// getRemainingWait returns how much longer the donor is worth waiting for.
func (t *transfer) getRemainingWait() time.Duration {
	repeatedTime := time.Duration(t.repeatedShare * float64(t.progressAt.Sub(t.startedAt)))
	return time.Until(t.progressAt.Add(min(max(repeatedTime, 0), maxDonorWait)))
}

func (o FetchOptions) getStaging() datadir.Layout { return datadir.Layout{FS: o.FS, Path: o.Directory} }

// readStagedDonor returns empty strings after an error, since any choice of donor is correct.
func (o FetchOptions) readStagedDonor() (url, sessionID string) {
	contents, _ := fsutil.ReadFile(o.FS, o.FS.PathJoin(o.Directory, donorFileName))
	url, sessionID, _ = strings.Cut(string(contents), "\n")
	return url, sessionID
}

// measureStagedTransfer estimates from the staged files when their transfer began, and when it last made progress.
func (o FetchOptions) measureStagedTransfer() (startedAt, progressAt time.Time) {
	files, _ := listFiles(o.FS, o.getStaging().StoragePath(), "")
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
				o.Logger.Info("snapshot received", "donor", t.client.URL, "duration", time.Since(t.startedAt), "received_size", t.offer.receivedSize.Load())
				return nil
			}
			o.Logger.Warn("snapshot interrupted", "donor", t.client.URL, "received_size", t.offer.receivedSize.Load(), "error", err)
			sessionCount, t.progressAt, t.repeatedShare = sessionCount+1, *t.offer.progressAt.Load(), measureRepeatedShare(o.getStaging())
			if len(t.offer.Forwarders) > 0 && !errors.Is(err, errNoRoom) && !errors.Is(err, storage.ErrCorrupt) {
				return fmt.Errorf("%w: %w", errForwarderFailed, err)
			}
		}
		isFinal := errors.Is(err, errNoRoom) || errors.Is(err, errRejected) || errors.Is(err, storage.ErrCorrupt) || sessionCount == maxSessionCount
		if isFinal || t.getRemainingWait() <= 0 || !wakeup.Sleep(ctx, minSessionDelay) {
			return err
		}
	}
}

func (o FetchOptions) receiveOffer(ctx context.Context, source offer) error {
	o.Logger.Info("snapshot started", "donor", source.client.URL, "gtid", source.Checkpoint.Position().GTID.String(), "size", SumSizes(source.Files))
	r := &receiver{Layout: o.getStaging(), session: source.Session, makeRoom: o.MakeRoom, reserveSize: o.ReserveSize, forwarder: o.Forwarder, logger: o.Logger}
	r.isPaced, r.isNearby = o.IsPaced, o.IsNearby != nil && o.IsNearby(source.client.URL)
	if err := r.receive(ctx); err != nil || source.target.Sequence == 0 {
		return err
	}
	if err := r.advanceStorage(ctx, source.target, o.OpenStorage); err != nil {
		return fmt.Errorf("%w: advance its storage to position=%s: %w", errRejected, source.target, err)
	}
	return nil
}
