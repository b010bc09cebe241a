package snapshot_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// The donor has about as many bytes as these files.
const benchmarkFileCount, benchmarkFileSize = 32, 16_000_000

// BenchmarkFetch compares a verified transfer over loopback, from a donor's
// memory, with writing as many bytes directly.
func BenchmarkFetch(b *testing.B) {
	root, contents := b.TempDir(), make([]byte, benchmarkFileSize)
	rand.Read(contents)
	donor := snapshottest.NewReplica(b, snapshot.DonorOptions{})
	for range benchmarkFileCount * benchmarkFileSize / 1_000_000 {
		donor.Commit(1, 1000)
		donor.Purge()
	}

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
			DonorURLs: func() []string { return []string{donor.URL} },
		}))
	})
}
