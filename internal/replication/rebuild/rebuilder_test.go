package rebuild

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/replication/snapshot"
)

// An unverified donor serves a receiver whose kept log can prove its storage. Another node's log cannot.
func TestOnlySnapshotOfVerifiedDonorIsForwarded(t *testing.T) {
	for _, kept := range []*KeptLog{nil, {Base: 1}} {
		directory, err := datadir.Open(datadir.Options{FS: vfs.NewMem(), Path: "/data", ClusterID: "cluster", NodeID: "node"})
		if err != nil {
			t.Fatal(err)
		}
		forwarder := snapshot.NewForwarder(snapshot.ForwarderOptions{DonorOptions: snapshot.DonorOptions{FS: directory.FS, Directory: directory.ForwardedPath()}})
		ctx, cancel := context.WithCancel(t.Context())
		isOffered := make(chan bool, 1)
		donor := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			select {
			case isOffered <- forwarder.Route(httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/snapshot/availability?follower=reader", nil)) != nil:
			default:
			}
			cancel()
		}))
		rebuilder := New(Options{
			Directory: directory, Forwarder: forwarder, ReportRoomError: func(error) {}, Logger: slog.New(slog.DiscardHandler),
			NewFetchOptions: func(listDonors func() []string) (snapshot.FetchOptions, error) {
				return snapshot.FetchOptions{HTTPClient: donor.Client(), DonorURLs: listDonors}, nil
			},
		})
		_, _ = rebuilder.fetchSnapshot(ctx, request{listDonors: func() []string { return []string{donor.URL} }, kept: kept}) // It ends with ctx.
		if actual := <-isOffered; actual != (kept == nil) {
			t.Errorf("kept=%v: is_offered=%t", kept, actual)
		}
		donor.Close()
	}
}
