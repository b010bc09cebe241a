package snapshot_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// regionNode receives a snapshot and forwards it.
type regionNode struct {
	id, url   string
	disk      *vfs.MemFS
	forwarder *snapshot.Forwarder
	// sessionCount counts the sessions that it has started for others.
	sessionCount atomic.Int32
	isDead       atomic.Bool
	// installed is the donor of the replica that runs after the installation.
	installed atomic.Pointer[snapshot.Donor]
}

func newRegion(t *testing.T, nodeCount int) (nodes []*regionNode) {
	for index := range nodeCount {
		n := &regionNode{id: fmt.Sprint("node", index), disk: vfs.NewCrashableMem()}
		n.forwarder = snapshot.NewForwarder(snapshot.ForwarderOptions{
			DonorOptions: snapshot.DonorOptions{FS: n.disk, Directory: "/forwarded", ClusterID: snapshottest.ClusterID}, NodeID: n.id,
			GetHoldTime: func(followerID string) time.Duration {
				if followerID < n.id {
					return 0
				}
				return time.Hour
			},
			FindDonor: n.installed.Load,
		})
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handler := n.forwarder.Route(request)
			if handler == nil || n.isDead.Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			if !strings.HasSuffix(request.URL.Path, "/sessions") {
				handler.ServeHTTP(writer, request)
				return
			}
			recorder := httptest.NewRecorder()
			if handler.ServeHTTP(recorder, request); recorder.Code == http.StatusOK {
				n.sessionCount.Add(1)
			}
			writer.WriteHeader(recorder.Code)
			_, _ = writer.Write(recorder.Body.Bytes())
		}))
		t.Cleanup(func() { n.forwarder.Close(); server.Close() })
		n.url, nodes = server.URL, append(nodes, n)
	}
	return nodes
}

func (n *regionNode) fetch(ctx context.Context, region []*regionNode, distantURLs ...string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	urls := slices.Clone(distantURLs)
	for _, other := range region {
		if other != n {
			urls = append(urls, other.url)
		}
	}
	return snapshot.Fetch(ctx, snapshot.FetchOptions{
		FS: n.disk, Directory: "/staging", HTTPClient: http.DefaultClient, ClusterID: snapshottest.ClusterID, Forwarder: n.forwarder, FollowerID: n.id,
		DonorURLs: func() []string { return urls }, IsDistant: func(url string) bool { return slices.Contains(distantURLs, url) },
	})
}

// startChain starts each node's Fetch once the node before it has a session, and returns when all have one. The donor must hold back its files.
func startChain(t *testing.T, group *errgroup.Group, region []*regionNode, distantURLs ...string) {
	for _, n := range region {
		group.Go(func() error { return n.fetch(t.Context(), region, distantURLs...) })
		if !wakeup.PollUntil(t.Context(), func() bool { _, err := n.disk.Stat("/staging/log"); return err == nil }) {
			t.FailNow()
		}
		// The source is offered just after the spool exists.
		wakeup.PollUntil(t.Context(), func() bool {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/snapshot/availability?version=1&cluster_id=source&shard=0&follower=z", nil)
			recorder := httptest.NewRecorder()
			n.forwarder.Route(request).ServeHTTP(recorder, request)
			return recorder.Code == http.StatusOK
		})
	}
}

// holdFiles makes donor send no file until release is called. It counts the donor's sessions.
func holdFiles(t *testing.T, donor *snapshottest.Replica, isDead *atomic.Bool) (release func(), sessionCount *atomic.Int32) {
	released := make(chan struct{})
	release, sessionCount = sync.OnceFunc(func() { close(released) }), new(atomic.Int32)
	t.Cleanup(release)
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if isFileRequest(request) {
			<-released
		}
		if isDead.Load() {
			panic(http.ErrAbortHandler)
		}
		if strings.HasSuffix(request.URL.Path, "/sessions") {
			sessionCount.Add(1)
		}
		handler.ServeHTTP(writer, request)
	})
	return release, sessionCount
}

func TestRegionReceivesOneCopyThroughAChain(t *testing.T) {
	donor, region := newRecordDonors(t, 1)[0], newRegion(t, 4)
	release, sessionCount := holdFiles(t, donor, new(atomic.Bool))
	var group errgroup.Group
	startChain(t, &group, region, donor.URL)
	donor.Commit(1, 10)
	wakeup.PollUntil(t.Context(), func() bool { return donor.Donor.RetainedSequence() == donor.Log.Last().Sequence })
	for _, n := range region[:len(region)-1] {
		if count := n.sessionCount.Load(); count != 1 {
			t.Errorf("node=%s forwards to receiver_count=%d, expected 1", n.id, count)
		}
	}
	wakeup.PollUntil(t.Context(), func() bool { return region[len(region)-2].hasSpooled(t, donor) })
	release()
	require(t, group.Wait())
	for _, n := range region[:len(region)-1] {
		requireCopy(t, n.disk, donor)
	}
	if count := sessionCount.Load(); count != 1 {
		t.Errorf("copy_count=%d crossed the long link, expected 1", count)
	}
}

// hasSpooled reports whether the node's forwarded log reaches the end of donor's.
func (n *regionNode) hasSpooled(t *testing.T, donor *snapshottest.Replica) bool {
	names, err := n.disk.List("/forwarded")
	require(t, err)
	last := donor.Log.Last()
	target := fmt.Sprintf("/v1/log?version=1&cluster_id=source&shard=0&session=%s&after=%s&hash=%x", names[0], last.GTID, last.Hash)
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil), httptest.NewRecorder()
	n.forwarder.Route(request).ServeHTTP(recorder, request)
	return recorder.Code == http.StatusOK
}

// forwardedSession is a receiver that is slower than its forwarder. The test makes each of its requests.
type forwardedSession struct {
	forwarder *snapshot.Forwarder
	id        string
}

func (s forwardedSession) call(t *testing.T, method, path, query string) *bytes.Buffer {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, recorder := httptest.NewRequestWithContext(ctx, method, path+"?version=1&cluster_id=source&shard=0&follower=z"+query, nil), httptest.NewRecorder()
	if s.forwarder.Route(request).ServeHTTP(recorder, request); recorder.Code != http.StatusOK {
		t.Fatalf("status=%d for path=%s query=%s: %s", recorder.Code, path, query, recorder.Body)
	}
	return recorder.Body
}

func (s forwardedSession) requireLog(t *testing.T, after gtid.Position, expected []frame.Frame) {
	t.Helper()
	actual := s.call(t, http.MethodGet, "/v1/log", fmt.Sprintf("&session=%s&after=%s&hash=%x", s.id, after.GTID, after.Hash))
	if !bytes.Equal(actual.Bytes(), slices.Concat(expected...)) {
		t.Fatalf("the log after position=%s has size=%d, expected frame_count=%d", after, actual.Len(), len(expected))
	}
}

func TestForwardedSessionKeepsItsLogAcrossInstallation(t *testing.T) {
	donor, region := snapshottest.NewReplica(t, snapshot.DonorOptions{}), newRegion(t, 1)
	node, frames := region[0], []frame.Frame{donor.Commit(1, 20)}
	release, _ := holdFiles(t, donor, new(atomic.Bool))
	var group errgroup.Group
	startChain(t, &group, region, donor.URL)
	session := forwardedSession{forwarder: node.forwarder}
	var manifest snapshot.Manifest
	require(t, json.NewDecoder(session.call(t, http.MethodPost, "/v1/snapshot/sessions", "")).Decode(&manifest))
	session.id = manifest.SessionID
	for range 4 {
		frames = append(frames, donor.Commit(1, 20))
	}
	wakeup.PollUntil(t.Context(), func() bool { return node.hasSpooled(t, donor) })
	spooled := frames[len(frames)-1].Position()
	release()
	require(t, group.Wait())

	// The bandwidth of one byte per second would not let a paced log finish.
	installed := snapshottest.NewReplica(t, snapshot.DonorOptions{Limiter: rate.NewLimiter(1, 1)})
	purge := func() { require(t, installed.Log.Maintain(node.forwarder.GetRetainedSequence(installed.Log))) }
	session.requireLog(t, spooled, nil) // No replica runs.
	installed.Replicate(frames[0])
	node.installed.Store(installed.Donor)
	session.requireLog(t, spooled, nil) // The replica's commit precedes the end of the spool.
	for _, next := range frames[1:] {
		installed.Replicate(next)
	}
	for range 3 {
		var unread []frame.Frame
		for range 10 {
			unread = append(unread, installed.Commit(1, 20))
			purge()
		}
		session.requireLog(t, spooled, unread)
		if purge(); installed.Log.Base()+40 < spooled.Sequence {
			t.Errorf("base_sequence=%d, although the receiver has the log up to position=%s", installed.Log.Base(), spooled)
		}
		spooled = installed.Log.Last()
	}
	session.call(t, http.MethodDelete, "/v1/snapshot/sessions/"+session.id, "")
	if retained := node.forwarder.GetRetainedSequence(installed.Log); retained != math.MaxUint64 {
		t.Errorf("retained_sequence=%d without a session", retained)
	}
}

func TestChainSurvivesDeathOfItsDonor(t *testing.T) {
	donors, region := newRecordDonors(t, 2), newRegion(t, 3)
	var isDead atomic.Bool
	release, _ := holdFiles(t, donors[0], &isDead)
	var group errgroup.Group
	startChain(t, &group, region, donors[0].URL, donors[1].URL)
	isDead.Store(true)
	release()
	require(t, group.Wait())
	for _, n := range region {
		requireCopy(t, n.disk, donors[1])
	}
}

func TestChainSurvivesDeathOfAForwarder(t *testing.T) {
	donor, region := newRecordDonors(t, 1)[0], newRegion(t, 3)
	release, _ := holdFiles(t, donor, new(atomic.Bool))
	var group errgroup.Group
	startChain(t, &group, region, donor.URL)
	region[1].isDead.Store(true)
	region[1].forwarder.Close()
	release()
	require(t, group.Wait())
	requireCopy(t, region[2].disk, donor)
}

func TestForwarderRefusesNodeThatFeedsIt(t *testing.T) {
	donor, region := newRecordDonors(t, 1)[0], newRegion(t, 2)
	release, _ := holdFiles(t, donor, new(atomic.Bool))
	var group errgroup.Group
	startChain(t, &group, region, donor.URL)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/snapshot/sessions?version=1&cluster_id=source&shard=0&follower=node0", nil)
	recorder := httptest.NewRecorder()
	if region[1].forwarder.Route(request).ServeHTTP(recorder, request); recorder.Code != http.StatusServiceUnavailable {
		t.Errorf("status=%d for a session that would close a cycle, expected 503", recorder.Code)
	}
	release()
	require(t, group.Wait())
}
