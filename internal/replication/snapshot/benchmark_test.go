package snapshot_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

const benchmarkFileCount, benchmarkFileSize = 64, 16 << 20

// linkExporter exports one file under many names.
type linkExporter struct{ path string }

func (linkExporter) AppliedSequence() gtid.Sequence { return 0 }

func (e linkExporter) Export(directory string) (gtid.Checkpoint, error) {
	err := os.Mkdir(directory, 0o700)
	for index := range benchmarkFileCount {
		err = errors.Join(err, os.Link(e.path, filepath.Join(directory, fmt.Sprint(index))))
	}
	return gtid.Checkpoint{}, err
}

// BenchmarkFetch compares a transfer over loopback, from a donor's page cache,
// with writing the same files directly, as many at once.
func BenchmarkFetch(b *testing.B) {
	root, contents := b.TempDir(), make([]byte, benchmarkFileSize)
	rand.Read(contents)
	exporter := linkExporter{root + "/file"}
	require(b, os.WriteFile(exporter.path, contents, 0o600))
	log, err := wal.Open(wal.Options{FS: vfs.NewMem(), Directory: "/log"})
	require(b, err)
	donor := snapshot.NewDonor(snapshot.DonorOptions{
		FS: vfs.Default, Directory: root + "/exports", Engine: exporter, Log: log, Commit: exporter.AppliedSequence, ClusterID: snapshottest.ClusterID,
	})
	defer donor.Close()
	server := httptest.NewServer(donor)
	defer server.Close()

	measure := func(name string, fill func(directory string)) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(benchmarkFileCount * benchmarkFileSize)
			for b.Loop() {
				require(b, os.Mkdir(root+"/staging", 0o700))
				fill(root + "/staging")
				b.StopTimer()
				require(b, os.RemoveAll(root+"/staging"))
				b.StartTimer()
			}
		})
	}
	measure("direct", func(directory string) {
		var group errgroup.Group
		group.SetLimit(32)
		for index := range benchmarkFileCount {
			group.Go(func() error {
				return fsutil.WriteFile(vfs.Default, filepath.Join(directory, fmt.Sprint(index)), contents)
			})
		}
		require(b, group.Wait())
	})
	measure("transfer", func(directory string) {
		require(b, snapshot.Fetch(b.Context(), snapshot.FetchOptions{
			FS: vfs.Default, Directory: directory, HTTPClient: http.DefaultClient, ClusterID: snapshottest.ClusterID,
			DonorURLs: func() []string { return []string{server.URL} },
		}))
	})
}
