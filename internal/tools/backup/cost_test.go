package backup

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func TestSnapshotReadsNoUnchangedPart(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 2000)
	// The part must be older than the audit by the coarse clock of file times.
	f.Intercept(func(writer http.ResponseWriter, request *http.Request, donor http.Handler) {
		time.Sleep(10 * time.Millisecond)
		donor.ServeHTTP(writer, request)
	})
	f.backUp()
	catalog, err := f.repository.ReadCatalog(t.Context())
	require(t, err)
	object, parts := f.findLargestObject(filesDirectory), catalog.Snapshots[0].Parts
	fileName := parts[slices.IndexFunc(parts, func(part StoredPart) bool { return part.Object == path.Base(object) })].Name

	store := &breakingStore{Store: f.repository.Store, isBroken: func(string, int) bool { return false }, counts: map[string]int{}}
	f.repository.Store = store
	f.Intercept(func(writer http.ResponseWriter, request *http.Request, donor http.Handler) {
		body, _ := io.ReadAll(request.Body)
		if request.URL.Query().Get("name") == fileName || path.Base(request.URL.Path) == "verification" && !bytes.Contains(body, []byte(fileName)) {
			t.Errorf("request=%s makes the donor read the unchanged file=%s", request.URL.Path, fileName)
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		donor.ServeHTTP(writer, request)
	})
	f.Commit(1, 1)
	f.backUp()
	if store.counts[object] > 0 {
		t.Errorf("the unchanged object=%s was downloaded", object)
	}
	f.requireRestore(Target{}, newGTID(1, 2001))
}

func TestPurgeDuringSnapshotKeepsItsDonor(t *testing.T) {
	f, other := newFixture(t, t.TempDir()), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	f.donorURLs = append(f.donorURLs, other.URL)
	other.Replicate(f.Commit(1, 20))
	var once sync.Once
	f.Intercept(func(writer http.ResponseWriter, request *http.Request, donor http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/verification") {
			once.Do(func() {
				for range 3 {
					other.Replicate(f.Commit(1, 20))
				}
				require(t, f.Log.Maintain(f.Log.Last().Sequence))
				other.Purge()
			})
		}
		donor.ServeHTTP(writer, request)
	})
	other.Intercept(func(writer http.ResponseWriter, request *http.Request, donor http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/sessions") {
			t.Error("the backup began another donor's snapshot")
		}
		donor.ServeHTTP(writer, request)
	})
	archiver := f.newArchiver()
	archiver.options.ArchiveInterval = time.Hour
	require(t, archiver.BackUp(t.Context()))
	f.requireRestore(Target{}, newGTID(1, 80))
}
