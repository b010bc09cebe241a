package snapshot_test

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

const (
	recordFrameCount = 60
	// recordsSize is about the size of the records of that many frames.
	recordsSize = recordFrameCount * 500 * 200
)

// newRecordDonors returns replicas with the same payment records, which each has flushed and sealed at other frames.
func newRecordDonors(t *testing.T, count int) (donors []*snapshottest.Replica) {
	for range count {
		donors = append(donors, snapshottest.NewReplica(t, snapshot.DonorOptions{}))
	}
	for frameIndex := range recordFrameCount {
		var builder writeset.Builder
		last := donors[0].Log.Last()
		for index := range uint64(500) {
			// All records have one size, so that one in place of another changes no file's size.
			sequence, value := uint64(last.Sequence)+index+1, make([]byte, 184)
			rand.Read(value)
			copy(value, binary.AppendUvarint([]byte{1, 0, 0}, sequence))
			builder.PutRecord(fmt.Appendf(nil, "payment-%05d", sequence), value)
			builder.EndTransaction()
		}
		committed := frame.Build(last, frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 500, Time: time.Now()}, builder.Bytes())
		for index, donor := range donors {
			if donor.Replicate(committed); frameIndex%(3+index) == 0 {
				require(t, donor.Engine.Flush())
			}
			if frameIndex%(7+2*index) == 0 {
				_, err := donor.Engine.Export(fmt.Sprint("/sealed", frameIndex))
				require(t, err)
			}
		}
	}
	return donors
}

// limitedWriter counts the bytes of its responses in sentSize, and aborts them beyond limit.
type limitedWriter struct {
	http.ResponseWriter
	sentSize *atomic.Int64
	limit    int64
}

func (w limitedWriter) Write(data []byte) (int, error) {
	if w.sentSize.Load() > w.limit {
		panic(http.ErrAbortHandler)
	}
	w.sentSize.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func (w limitedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// dieAfter makes donor fail for good once it has sent limit bytes.
func dieAfter(donor *snapshottest.Replica, limit int64) (sentSize *atomic.Int64) {
	sentSize = new(atomic.Int64)
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if sentSize.Load() > limit {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(limitedWriter{writer, sentSize, limit}, request)
	})
	return sentSize
}

// stageRecords leaves all of donor's record files in the staging directory of a new disk, and nothing else.
func stageRecords(t *testing.T, donor *snapshottest.Replica) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	require(t, fetch(t.Context(), disk, donor.URL))
	for _, name := range listStaged(t, disk) {
		if !strings.HasSuffix(name, ".records") {
			require(t, disk.Remove(name))
		}
	}
	return disk
}

func listStaged(t *testing.T, disk vfs.FS) (paths []string) {
	names, err := fsutil.ListSorted(disk, "/staging/storage")
	require(t, err)
	for _, name := range names {
		paths = append(paths, "/staging/storage/"+name)
	}
	return paths
}

func measureOtherFiles(t *testing.T, disk vfs.FS) (size int64) {
	for _, path := range listStaged(t, disk) {
		if info, err := disk.Stat(path); err == nil && !strings.HasSuffix(path, ".records") {
			size += info.Size()
		}
	}
	return size
}

func TestNextDonorSendsOnlyRecordsThatAreMissing(t *testing.T) {
	const holeSize = 50_000
	for _, holeCount := range []int{0, 4} {
		donors := newRecordDonors(t, 2)
		disk := stageRecords(t, donors[0])
		for index, path := range listStaged(t, disk)[1:][:holeCount] {
			hole := make([]byte, holeSize)
			if index%2 == 1 {
				rand.Read(hole)
			}
			file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require(t, err)
			_, err = file.WriteAt(hole, 10_001)
			require(t, errors.Join(err, file.Close()))
		}
		sentSize := dieAfter(donors[1], math.MaxInt64)
		require(t, fetch(t.Context(), disk, donors[1].URL))
		requireCopy(t, disk, donors[1])
		if size, limit := sentSize.Load()-measureOtherFiles(t, disk), int64(recordsSize/20+holeCount*holeSize); size > limit {
			t.Errorf("hole_count=%d: the donor sent size=%d for the records, expected at most %d", holeCount, size, limit)
		}
		if names, _ := disk.List("/staging/reuse"); len(names) > 0 {
			t.Errorf("the reused files=%v remain", names)
		}
	}
}

func TestFetchSurvivesDeathOfSeveralDonors(t *testing.T) {
	donors, disk := newRecordDonors(t, 3), vfs.NewCrashableMem()
	dieAfter(donors[0], recordsSize/2)
	dieAfter(donors[1], recordsSize/5)
	require(t, fetch(t.Context(), disk, donors[0].URL, donors[1].URL, donors[2].URL))
	requireCopy(t, disk, donors[2])
}

// The exchanged hashes stand for a collision: each names an intact record, but not the donor's.
func TestAssembledFileMustHaveDigestOfDonor(t *testing.T) {
	donors := newRecordDonors(t, 2)
	disk := stageRecords(t, donors[0])
	var isCopiedInFull atomic.Bool
	donors[1].Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if name := request.URL.Query().Get("name"); isFileRequest(request) && strings.HasSuffix(name, ".records") {
			isCopiedInFull.Store(true)
		}
		if !strings.HasSuffix(request.URL.Path, "/record-hashes") {
			handler.ServeHTTP(writer, request)
			return
		}
		chunk := recordResponse(handler, request)
		copy(chunk[12:19], chunk[19:26])
		binary.LittleEndian.PutUint64(chunk[4:], xxh3.HashSeed(chunk[12:], 0))
		_, _ = writer.Write(chunk)
	})
	if require(t, fetch(t.Context(), disk, donors[1].URL)); !isCopiedInFull.Load() {
		t.Fatal("the receiver accepted files with a wrong record")
	}
	requireCopy(t, disk, donors[1])
}

func TestFetchRefusesDamagedRecordFile(t *testing.T) {
	for _, hasStagedRecords := range []bool{false, true} {
		donors, disk := newRecordDonors(t, 3), vfs.NewCrashableMem()
		if hasStagedRecords {
			disk = stageRecords(t, donors[2])
		}
		donors[0].DamageStorage()
		require(t, fetch(t.Context(), disk, donors[0].URL, donors[1].URL))
		_, err := storage.VerifyExport(t.Context(), disk, "/staging/storage", nil)
		require(t, err)
		requireCopy(t, disk, donors[1])
	}
}

// The donors of format version 4 list no record files.
func TestFetchChangesBetweenDonorsOfBothReleases(t *testing.T) {
	for oldIndex := range 2 {
		donors := newRecordDonors(t, 2)
		donors[oldIndex].Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
			if strings.Contains(request.URL.Path, "/record") {
				t.Errorf("path=%s is unknown to an earlier release", request.URL.Path)
			}
			if !strings.HasSuffix(request.URL.Path, "/sessions") {
				handler.ServeHTTP(writer, request)
				return
			}
			_, _ = writer.Write(bytes.Replace(recordResponse(handler, request), []byte("record_files"), []byte("unknown"), 1))
		})
		disk := stageRecords(t, donors[0])
		require(t, fetch(t.Context(), disk, donors[1].URL))
		requireCopy(t, disk, donors[1])
	}
}
