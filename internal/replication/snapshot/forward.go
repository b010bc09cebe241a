package snapshot

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
)

const (
	// followerParameter names a receiver that accepts a forwarded snapshot, and forwards its own.
	followerParameter      = "follower"
	forwardedSessionPrefix = "forwarded-"
)

// ForwarderOptions configures a Forwarder.
type ForwarderOptions struct {
	// Of DonorOptions, those that concern the engine and the log are unused. Directory must not be a Donor's.
	DonorOptions
	NodeID string
	// GetHoldTime returns for how long a search for a donor keeps followerID from leaving the region. Two nodes must not hold each other.
	GetHoldTime func(followerID string) time.Duration
	// FindDonor returns the node's own donor, or nil while that may not serve.
	FindDonor func() *Donor
}

// Forwarder serves the snapshot that its node is receiving to one other node, byte by byte as it arrives.
// The receivers of a region thereby form a chain, in which each sends one copy. It outlives the node's replicas.
type Forwarder struct {
	options ForwarderOptions
	// sessions serves hard links to the staged files, which stay when the node installs those.
	sessions *Donor

	mutex sync.Mutex
	// searchStartedAt is zero outside Fetch. source is nil while Fetch has no session.
	searchStartedAt time.Time
	source          *source
}

// source is a session that the node is receiving.
type source struct {
	manifest  Manifest
	directory string
	progress  *progress
	spool     *wal.Log
	// spoolContext ends before the spool closes, which then waits for spoolReaders.
	spoolContext context.Context
	endSpool     context.CancelFunc
	spoolReaders sync.WaitGroup
}

// NewForwarder returns a forwarder, and removes the links of an earlier process.
func NewForwarder(options ForwarderOptions) *Forwarder {
	options.MaxTransfers = 1
	return &Forwarder{options: options, sessions: NewDonor(options.DonorOptions)}
}

// Close aborts the transfer.
func (f *Forwarder) Close() { f.sessions.Close() }

// GetRetainedSequence is Donor.RetainedSequence for the forwarded session. log is the node's, which continues
// the spool. A session thus keeps the frames that its receiver lacks across every restart of the replica.
func (f *Forwarder) GetRetainedSequence(log *wal.Log) gtid.Sequence {
	return f.sessions.getRetainedSequence(log.Size())
}

// startFetch ends a session from an earlier Fetch, whose files this one may overwrite.
func (f *Forwarder) startFetch() (end func()) {
	if f == nil {
		return func() {}
	}
	f.sessions.endSessions()
	setSearchStart := func(startedAt time.Time) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.searchStartedAt = startedAt
	}
	setSearchStart(time.Now())
	return func() { setSearchStart(time.Time{}) }
}

// startSource offers next until end is called, which must precede the closing of its spool. A session that has started outlasts a complete source.
func (f *Forwarder) startSource(next *source) (end func(isComplete bool)) {
	if f == nil {
		return func(bool) {}
	}
	next.spoolContext, next.endSpool = context.WithCancel(context.Background())
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.source = next
	return func(isComplete bool) {
		f.mutex.Lock()
		f.source, f.searchStartedAt = nil, time.Now()
		f.mutex.Unlock()
		if !isComplete {
			f.sessions.endSessions()
		}
		f.sessions.setMaxLogSize(next.spool.Size() + maxPinnedSize) // The spool becomes the node's log.
		next.endSpool()
		next.spoolReaders.Wait()
	}
}

// Route returns the handler of request, or nil if that is a matter for the node's donor.
func (f *Forwarder) Route(request *http.Request) http.Handler {
	path, query := request.URL.Path, request.URL.Query()
	f.mutex.Lock()
	isFetching := !f.searchStartedAt.IsZero()
	f.mutex.Unlock()
	switch isOffered := isFetching && query.Has(followerParameter); {
	case strings.HasPrefix(path, formatSessionPath(forwardedSessionPrefix)):
		return f.sessions
	case path == logPath && strings.HasPrefix(query.Get("session"), forwardedSessionPrefix):
		return f.sessions.guard(http.HandlerFunc(f.serveLog))
	case isOffered && path == availabilityPath:
		return f.sessions.guard(jsonhttp.Handle(f.getAvailability))
	case isOffered && path == sessionsPath && request.Method == http.MethodPost:
		return f.sessions.guard(jsonhttp.Handle(f.createSession))
	}
	return nil
}

func (f *Forwarder) getAvailability(request *http.Request) (availability, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.checkSource(request); err != nil {
		return availability{}, err
	}
	_, err := f.sessions.getAvailability(request)
	return availability{IsForwarding: true}, err
}

// checkSource requires the mutex.
func (f *Forwarder) checkSource(request *http.Request) error {
	followerID := request.URL.Query().Get(followerParameter)
	switch {
	case f.source == nil && time.Since(f.searchStartedAt) < f.options.GetHoldTime(followerID):
		return jsonhttp.Errorf(http.StatusTooManyRequests, "node=%s is looking for a snapshot, and will forward it", f.options.NodeID)
	case f.source == nil:
		return jsonhttp.Errorf(http.StatusServiceUnavailable, "node=%s is looking for a snapshot itself", f.options.NodeID)
	case slices.Contains(f.source.manifest.Forwarders, followerID):
		return jsonhttp.Errorf(http.StatusServiceUnavailable, "the snapshot of node=%s comes through node=%.128s", f.options.NodeID, followerID)
	}
	return nil
}

func (f *Forwarder) createSession(request *http.Request) (Manifest, error) {
	f.mutex.Lock() // The files stay in the staging directory meanwhile.
	defer f.mutex.Unlock()
	if err := f.checkSource(request); err != nil {
		return Manifest{}, err
	}
	manifest := f.source.manifest
	manifest.SessionID, manifest.Forwarders = forwardedSessionPrefix+rand.Text(), append(slices.Clip(manifest.Forwarders), f.options.NodeID)
	created := &export{progress: f.source.progress, retained: manifest.Checkpoint.Position().Sequence}
	return f.sessions.startSession(request, manifest.SessionID, created, func() (Manifest, error) {
		fileSystem := f.options.FS
		for _, file := range manifest.Files {
			path := f.sessions.getPath(manifest.SessionID, file.Name)
			if err := fsutil.CreateDirectory(fileSystem, fileSystem.PathDir(path)); err != nil {
				return manifest, err
			}
			if err := fileSystem.Link(fileSystem.PathJoin(f.source.directory, file.Name), path); err != nil {
				return manifest, err
			}
		}
		return manifest, nil
	})
}

// serveLog sends the spool. Once the node has installed that, the log of its donor continues. In between there are no new frames.
// Like a Donor's session, it records the receiver's position, and is outside the bandwidth budget.
func (f *Forwarder) serveLog(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	after, err := parsePosition(query)
	if err == nil {
		_, err = f.sessions.useSession(query.Get("session"), after.Sequence)
	}
	if err != nil {
		jsonhttp.WriteError(writer, err)
		return
	}
	f.mutex.Lock()
	current := f.source
	if current != nil {
		current.spoolReaders.Add(1)
		defer current.spoolReaders.Done()
	}
	f.mutex.Unlock()
	if current != nil {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(current.spoolContext, cancel)()
		handleStream(func(response *stream, _ *http.Request) error { return current.sendSpool(response, after) })(writer, request.WithContext(ctx))
	} else if donor := f.options.FindDonor(); donor != nil {
		donor.serveGuarded(writer, request, handleStream(func(response *stream, request *http.Request) error {
			commit := donor.getCommit(request)
			if commit <= after.Sequence { // The new replica may not know yet that all of the spool is committed.
				return nil
			}
			return sendFrames(response, donor.options.Log, after, commit, nil)
		}))
	}
}

// sendSpool relies on the donor having sent only committed frames (C4).
func (s *source) sendSpool(response *stream, after gtid.Position) error {
	err := sendFrames(response, s.spool, after, s.spool.Last().Sequence, nil)
	if errors.Is(err, context.Canceled) && !response.isStarted {
		return nil
	}
	return err
}
