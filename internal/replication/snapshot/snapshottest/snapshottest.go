// Package snapshottest provides a replica that serves snapshots, for tests.
package snapshottest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/replication/snapshot"
)

const (
	// ClusterID is the cluster of every Replica, whose shard is 0.
	ClusterID = "source"
	// MemoryBudget is enough for the engines of a test.
	MemoryBudget = 64 << 20
)

// Interceptor handles a request in place of the donor, which it may call.
type Interceptor func(writer http.ResponseWriter, request *http.Request, donor http.Handler)

// Replica is a log, a storage engine and a donor on an in-memory file system.
type Replica struct {
	FS     vfs.FS
	Log    *wal.Log
	Engine *storage.Engine
	Donor  *snapshot.Donor
	URL    string

	t           testing.TB
	interceptor atomic.Pointer[Interceptor]
	mutex       sync.Mutex
}

// NewReplica starts an empty replica that runs until the test ends. It retains
// no more log than it must. Only the limits in options are used.
func NewReplica(t testing.TB, options snapshot.DonorOptions) *Replica {
	t.Helper()
	r := &Replica{FS: vfs.NewMem(), t: t}
	var err error
	r.Log, err = wal.Open(wal.Options{FS: r.FS, Directory: "/log", SegmentSize: 16 << 10, CacheSize: 1, RetentionSize: 1})
	Require(t, err)
	r.Engine, err = storage.Open(storage.Options{FS: r.FS, Directory: "/storage", MemoryBudget: MemoryBudget})
	Require(t, err)
	options.FS, options.Directory, options.ClusterID = r.FS, "/exports", ClusterID
	options.Engine, options.Log, options.Commit = r.Engine, r.Log, r.Engine.AppliedSequence
	r.Donor = snapshot.NewDonor(options)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept := r.interceptor.Load(); intercept != nil && *intercept != nil {
			(*intercept)(writer, request, r.Donor)
		} else {
			r.Donor.ServeHTTP(writer, request)
		}
	}))
	r.URL = server.URL
	t.Cleanup(func() {
		r.Donor.Close()
		server.Close()
		Require(t, r.Engine.Close())
	})
	return r
}

// Require ends the test if err is not nil.
func Require(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Intercept sends the following requests to interceptor, or to the donor if that is nil.
func (r *Replica) Intercept(interceptor Interceptor) { r.interceptor.Store(&interceptor) }

// Commit commits and returns a frame in which each transaction writes a
// kilobyte to a new key, so that a state has as many keys as its sequence.
func (r *Replica) Commit(epoch gtid.Epoch, transactionCount int) frame.Frame {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var builder writeset.Builder
	value, last := make([]byte, 1000), r.Log.Last()
	for index := range transactionCount {
		rand.Read(value)
		builder.Put(fmt.Appendf(nil, "key-%d", int(last.Sequence)+index+1), value)
		builder.EndTransaction()
	}
	header := frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: transactionCount, Time: time.Now()}
	committed := frame.Build(last, header, builder.Bytes())
	r.Replicate(committed)
	return committed
}

// Replicate appends and applies a committed frame.
func (r *Replica) Replicate(committed frame.Frame) {
	Require(r.t, r.Log.Append(committed))
	Require(r.t, r.Log.Sync())
	Require(r.t, r.Engine.Apply([]frame.Frame{committed}))
}

// Purge purges all the log that the donor does not retain.
func (r *Replica) Purge() { Require(r.t, r.Log.Maintain(r.Donor.RetainedSequence())) }

// DamageStorage flips a bit in the middle of the largest storage file.
func (r *Replica) DamageStorage() {
	Require(r.t, r.Engine.Flush())
	names, err := r.FS.List("/storage")
	Require(r.t, err)
	var path string
	var largest []byte
	for _, name := range names {
		if contents, _ := fsutil.ReadFile(r.FS, "/storage/"+name); len(contents) > len(largest) {
			path, largest = "/storage/"+name, contents
		}
	}
	file, err := r.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	Require(r.t, err)
	_, err = file.WriteAt([]byte{largest[len(largest)/2] ^ 1}, int64(len(largest)/2))
	Require(r.t, errors.Join(err, file.Close()))
}

// ComputeChecksum returns the checksum of engine's state.
func ComputeChecksum(t testing.TB, engine *storage.Engine) storage.Checksum {
	t.Helper()
	state, err := engine.NewSnapshot()
	Require(t, err)
	checksum, err := state.Checksum(t.Context())
	Require(t, err)
	Require(t, state.Close())
	return checksum
}
