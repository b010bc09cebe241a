package snapshot

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
)

const (
	defaultMaxTransfers = 2
	// defaultSessionTimeout ends a session whose receiver has stopped renewing it.
	defaultSessionTimeout = 20 * time.Second
	// maxPinnedSize is by how much a session may make the donor's log grow (T5).
	maxPinnedSize = 4 << 30
)

// Exporter is the part of the storage engine that a donor needs.
type Exporter interface {
	AppliedSequence() gtid.Sequence
	// Export creates directory as a copy at AppliedSequence or later.
	Export(directory string) (gtid.Checkpoint, error)
	// VerifyExport checks every byte of such a copy, except in the files of skippedNames.
	VerifyExport(ctx context.Context, directory string, limiter *rate.Limiter, skippedNames ...string) (gtid.Checkpoint, error)
}

// DonorOptions configures a Donor.
type DonorOptions struct {
	FS vfs.FS
	// Directory holds the exports, on the engine's file system. The donor owns its contents.
	Directory string
	Engine    Exporter
	Log       *wal.Log
	// Commit returns the last sequence that is known to be committed.
	Commit func() gtid.Sequence
	// GetSavedCommit, unless nil, returns a committed sequence up to which request may read the log even beyond Commit.
	GetSavedCommit func(request *http.Request) gtid.Sequence
	// GetChildLimit, unless nil, reports whether the shard of a request follows this one, and up to which sequence it may read the log (H2).
	GetChildLimit func(shard string) (limit gtid.Sequence, isChild bool)
	ClusterID     string
	Shard         int
	// Limiter, unless nil, is the budget in bytes that the node shares with catch-up (T5).
	Limiter *rate.Limiter
	// MaxTransfers bounds the concurrent sessions, and defaults to 2.
	MaxTransfers int
	// SessionTimeout defaults to 20 seconds.
	SessionTimeout time.Duration
	Logger         *slog.Logger
}

// Donor serves snapshots under /v1/snapshot/ and committed frames at /v1/log.
type Donor struct {
	options   DonorOptions
	mux       *http.ServeMux
	bandwidth *budget
	// scanBudget paces the reads of records that are not sent.
	scanBudget *budget
	// ctx ends with Close, which then waits for all work.
	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mutex   sync.Mutex
	exports map[string]*export
}

// export is the donor's side of a session.
type export struct {
	// These fields do not change once expiry is set. Donor.mutex guards the others.
	fileSizes   map[string]int64
	recordFiles []storage.RecordFile
	// progress is nil unless a Forwarder is still receiving the files.
	progress *progress
	// ctx ends with the session.
	ctx    context.Context
	cancel context.CancelFunc
	// isForwarded is true if the receiver forwards the snapshot.
	isForwarded bool

	// retained is the sequence after which the receiver still needs the log.
	retained gtid.Sequence
	// maxLogSize is the log size above which retained is ignored.
	maxLogSize int64
	// expiry is nil until the export is complete.
	expiry *time.Timer
	// verification is nil until the receiver asks for one.
	verification *verification
}

// waitFor returns once the export has part.
func (e *export) waitFor(ctx context.Context, part Part, keepAlive func() error) error {
	if e.progress == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	return cmp.Or(e.progress.waitFor(ctx, part, keepAlive), e.ctx.Err())
}

// availability is a donor's answer to a probe that it would serve.
type availability struct {
	IsForwarding bool `json:"is_forwarding,omitempty"`
}

// NewDonor returns a donor, and removes the exports of an earlier process.
func NewDonor(options DonorOptions) *Donor {
	options.MaxTransfers = cmp.Or(options.MaxTransfers, defaultMaxTransfers)
	options.SessionTimeout = cmp.Or(options.SessionTimeout, defaultSessionTimeout)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	d := &Donor{options: options, mux: http.NewServeMux(), bandwidth: newBudget(options.Limiter), exports: map[string]*export{}}
	d.ctx, d.stop = context.WithCancel(context.Background())
	if d.bandwidth != nil {
		d.scanBudget = newBudget(rate.NewLimiter(scanSpeedup*options.Limiter.Limit(), scanSpeedup*options.Limiter.Burst()))
	}
	d.mux.Handle("GET "+availabilityPath, jsonhttp.Handle(d.getAvailability))
	d.mux.Handle("POST "+sessionsPath, jsonhttp.Handle(d.createSession))
	d.mux.Handle("POST "+sessionsPath+"/{session}", jsonhttp.Handle(d.renewSession))
	d.mux.Handle("DELETE "+sessionsPath+"/{session}", jsonhttp.Handle(d.deleteSession))
	if options.Engine != nil {
		d.mux.Handle("POST "+sessionsPath+"/{session}/verification", jsonhttp.Handle(d.pollVerification))
	}
	d.mux.Handle("GET "+sessionsPath+"/{session}/record-hashes", handleStream(d.sendRecordHashes))
	d.mux.Handle("POST "+sessionsPath+"/{session}/records", handleStream(d.sendRecords))
	d.mux.Handle("GET "+sessionsPath+"/{session}/digest", jsonhttp.Handle(d.getDigest))
	d.mux.Handle("GET "+sessionsPath+"/{session}/part", handleStream(d.sendPart))
	d.mux.Handle("GET "+checkpointsPath+"{sequence}", jsonhttp.Handle(d.getCheckpoint))
	d.mux.Handle("GET "+logPath, handleStream(d.sendLog))
	d.removeDirectory(options.Directory)
	return d
}

// ServeHTTP implements http.Handler.
func (d *Donor) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	d.serveGuarded(writer, request, d.mux)
}

// guard returns next with the checks of ServeHTTP.
func (d *Donor) guard(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) { d.serveGuarded(writer, request, next) }
}

func (d *Donor) serveGuarded(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	query := request.URL.Query()
	_, isChild := d.getChildLimit(request)
	if query.Get("version") != strconv.Itoa(protocolVersion) || query.Get("cluster_id") != d.options.ClusterID ||
		query.Get("shard") != strconv.Itoa(d.options.Shard) && !isChild {
		jsonhttp.WriteError(writer, jsonhttp.Errorf(http.StatusMisdirectedRequest,
			"request has version=%.16q cluster_id=%.64q shard=%.16q, but donor has version=%d cluster_id=%q shard=%d",
			query.Get("version"), query.Get("cluster_id"), query.Get("shard"), protocolVersion, d.options.ClusterID, d.options.Shard))
		return
	}
	if !d.startWork() {
		jsonhttp.WriteError(writer, jsonhttp.Errorf(http.StatusServiceUnavailable, "donor is closed"))
		return
	}
	defer d.work.Done()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()
	next.ServeHTTP(writer, request.WithContext(ctx))
}

// RetainedSequence returns the sequence after which sessions need the log, or
// the highest possible sequence if none does.
func (d *Donor) RetainedSequence() gtid.Sequence { return d.getRetainedSequence(d.options.Log.Size()) }

func (d *Donor) getRetainedSequence(logSize int64) gtid.Sequence {
	retained := gtid.Sequence(math.MaxUint64)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, e := range d.exports {
		if logSize <= e.maxLogSize {
			retained = min(retained, e.retained)
		}
	}
	return retained
}

// setMaxLogSize changes the log size above which the present sessions retain nothing.
func (d *Donor) setMaxLogSize(size int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, e := range d.exports {
		e.maxLogSize = size
	}
}

// Close aborts all transfers and removes the exports. Afterwards the donor no
// longer uses the engine or the log.
func (d *Donor) Close() {
	d.mutex.Lock()
	d.stop()
	d.mutex.Unlock()
	d.work.Wait()
	d.mutex.Lock()
	for _, e := range d.exports {
		e.expiry.Stop()
	}
	clear(d.exports)
	d.mutex.Unlock()
	d.removeDirectory(d.options.Directory)
}

// startWork returns false if the donor is closed. Otherwise Close waits for d.work.Done.
func (d *Donor) startWork() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ctx.Err() != nil {
		return false
	}
	d.work.Add(1)
	return true
}

func (d *Donor) getAvailability(request *http.Request) (availability, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return availability{}, d.checkCapacity(request)
}

// checkCapacity requires the mutex. Two receivers that forward would each get half of the bandwidth, so the second must follow the first.
func (d *Donor) checkCapacity(request *http.Request) error {
	if len(d.exports) >= d.options.MaxTransfers {
		return jsonhttp.Errorf(http.StatusTooManyRequests, "donor is at max_transfers=%d", d.options.MaxTransfers)
	}
	for _, e := range d.exports {
		if e.isForwarded && request.URL.Query().Has(followerParameter) {
			return jsonhttp.Errorf(http.StatusTooManyRequests, "donor has a receiver that forwards its snapshot")
		}
	}
	return nil
}

func (d *Donor) createSession(request *http.Request) (Manifest, error) {
	id := rand.Text()
	created := &export{retained: d.options.Engine.AppliedSequence(), maxLogSize: d.options.Log.Size() + maxPinnedSize}
	return d.startSession(request, id, created, func() (Manifest, error) { return d.exportStorage(id) })
}

// startSession adds created, whose files linkFiles puts in the session's directory.
func (d *Donor) startSession(request *http.Request, id string, created *export, linkFiles func() (Manifest, error)) (Manifest, error) {
	d.mutex.Lock()
	err := d.checkCapacity(request)
	if err == nil {
		created.ctx, created.cancel = context.WithCancel(d.ctx)
		d.exports[id], created.isForwarded = created, request.URL.Query().Has(followerParameter)
	}
	d.mutex.Unlock()
	if err != nil {
		return Manifest{}, err
	}

	manifest, err := linkFiles()
	if err = cmp.Or(err, request.Context().Err()); err != nil {
		d.endSession(id)
		return Manifest{}, fmt.Errorf("export snapshot: %w", err)
	}
	d.options.Logger.Info("snapshot exported", "session", id, "receiver", request.RemoteAddr,
		"gtid", manifest.Checkpoint.Position().GTID.String(), "size", SumSizes(manifest.Files))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	created.fileSizes, created.recordFiles = mapSizes(manifest.Files), manifest.RecordFiles
	created.expiry = time.AfterFunc(d.options.SessionTimeout, func() {
		if d.startWork() {
			defer d.work.Done()
			d.endSession(id)
		}
	})
	return manifest, nil
}

func (d *Donor) exportStorage(id string) (manifest Manifest, err error) {
	if err := d.options.FS.MkdirAll(d.options.Directory, 0o700); err != nil {
		return Manifest{}, err
	}
	if manifest.Checkpoint, err = d.options.Engine.Export(d.getPath(id, "")); err != nil {
		return Manifest{}, err
	}
	manifest.SessionID, manifest.Time = id, time.Now().UTC()
	manifest.LastFrameTime = d.options.Log.ReadFrameTime(manifest.Checkpoint.Position())
	// The receiver finds any damage itself, and until then only loses the reuse of records.
	if recordFiles, err := storage.ListRecordFiles(d.options.FS, d.getPath(id, "")); err == nil {
		manifest.RecordFiles = recordFiles
	}
	manifest.Files, err = listFiles(d.options.FS, d.getPath(id, ""), "")
	// A crash during a flush leaves an uncommitted tail, which is no part of the snapshot.
	committedSizes := make(map[string]int64, len(manifest.RecordFiles))
	for _, file := range manifest.RecordFiles {
		committedSizes[file.Name] = file.Size
	}
	for index, file := range manifest.Files {
		if size, isRecordFile := committedSizes[file.Name]; isRecordFile {
			manifest.Files[index].Size = min(file.Size, size)
		}
	}
	return manifest, err
}

// listFiles returns the files in the tree at subdirectory, named relative to root.
func listFiles(fileSystem vfs.FS, root, subdirectory string) (files []File, err error) {
	names, err := fsutil.ListSorted(fileSystem, fileSystem.PathJoin(root, subdirectory))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		name = path.Join(subdirectory, name)
		info, err := fileSystem.Stat(fileSystem.PathJoin(root, name))
		if err != nil {
			return nil, err
		}
		found := []File{{name, info.Size(), info.ModTime().UnixNano()}}
		if info.IsDir() {
			if found, err = listFiles(fileSystem, root, name); err != nil {
				return nil, err
			}
		}
		files = append(files, found...)
	}
	return files, nil
}

func (d *Donor) renewSession(request *http.Request) (struct{}, error) {
	_, err := d.useSession(request.PathValue("session"), 0)
	return struct{}{}, err
}

func (d *Donor) deleteSession(request *http.Request) (struct{}, error) {
	id := request.PathValue("session")
	_, err := d.useSession(id, 0)
	if err == nil {
		d.endSession(id)
	}
	return struct{}{}, err
}

// useSession renews a session, and records that its receiver has the log up to spooled.
func (d *Donor) useSession(id string, spooled gtid.Sequence) (*export, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found, err := d.findExport(id)
	if err != nil {
		return nil, err
	}
	found.expiry.Reset(d.options.SessionTimeout)
	found.retained = max(found.retained, spooled)
	return found, nil
}

// findExport requires the mutex.
func (d *Donor) findExport(id string) (*export, error) {
	found := d.exports[id]
	if found == nil || found.expiry == nil {
		return nil, jsonhttp.Errorf(http.StatusNotFound, "snapshot session=%.64q is unknown or has expired", id)
	}
	return found, nil
}

func (d *Donor) endSession(id string) {
	d.mutex.Lock()
	if ended := d.exports[id]; ended != nil {
		if ended.cancel(); ended.expiry != nil {
			ended.expiry.Stop()
		}
	}
	delete(d.exports, id)
	d.mutex.Unlock()
	d.removeDirectory(d.getPath(id, ""))
}

func (d *Donor) endSessions() {
	d.mutex.Lock()
	ids := slices.Collect(maps.Keys(d.exports))
	d.mutex.Unlock()
	for _, id := range ids {
		d.endSession(id)
	}
}

func (d *Donor) removeDirectory(directory string) {
	if err := d.options.FS.RemoveAll(directory); err != nil {
		d.options.Logger.Warn("cannot remove snapshot export", "directory", directory, "error", err)
	}
}

func (d *Donor) getPath(id, name string) string {
	return d.options.FS.PathJoin(d.options.Directory, id, name)
}
