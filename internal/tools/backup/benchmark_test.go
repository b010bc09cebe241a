package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// paymentsPerMillisecond is the peak rate, and the size of a frame.
const paymentsPerMillisecond = 40

// busyShard is a Source whose log grows at the peak rate from startedAt on.
type busyShard struct {
	url       string
	startedAt time.Time
	payloads  [][]byte

	mutex  sync.Mutex
	maxLag time.Duration
}

func (s *busyShard) ListDonors(context.Context) ([]Donor, error) {
	return []Donor{{URL: s.url, CurrentAt: time.Now()}}, nil
}

func (s *busyShard) Report(_ context.Context, report nodeapi.BackupReport) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sequence := report.Progress.Archived.Sequence; sequence > 0 {
		s.maxLag = max(s.maxLag, time.Since(s.startedAt)-time.Duration(sequence)*time.Millisecond/paymentsPerMillisecond)
	}
	return nil
}

func (s *busyShard) sendLog(writer http.ResponseWriter, request *http.Request) {
	var position gtid.Position
	position.GTID, _ = gtid.Parse(request.URL.Query().Get("after"))
	position.Hash, _ = strconv.ParseUint(request.URL.Query().Get("hash"), 16, 64)
	header := frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: paymentsPerMillisecond, Time: time.Now()}
	for index := int64(position.Sequence) / paymentsPerMillisecond; index < header.Time.Sub(s.startedAt).Milliseconds(); index++ {
		next := frame.Build(position, header, s.payloads[index%int64(len(s.payloads))])
		position = next.Position()
		_, _ = writer.Write(next)
	}
}

// buildPaymentPayloads returns more than a chunk of payloads, with about 240 bytes for each payment.
func buildPaymentPayloads() [][]byte {
	payloads := make([][]byte, 2000)
	for index := range payloads {
		var builder writeset.Builder
		for range paymentsPerMillisecond {
			from, to := "{bank}:account:"+rand.Text()[:4], "{bank}:account:"+rand.Text()[:4]
			builder.Put([]byte(from), []byte("100000"+rand.Text()[:4]))
			builder.Put([]byte(to), []byte("100000"+rand.Text()[:4]))
			builder.PutRecord([]byte("{bank}:"+rand.Text()), fmt.Appendf(nil, "%s %s %-70s %s", from, to, rand.Text(), rand.Text()))
			builder.EndTransaction()
		}
		payloads[index] = builder.Bytes()
	}
	return payloads
}

// measureProcessorSeconds calls run with each archiver at once.
func measureProcessorSeconds(b *testing.B, archivers []*Archiver, run func(*Archiver)) float64 {
	var before, after syscall.Rusage
	var group sync.WaitGroup
	require(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for _, archiver := range archivers {
		group.Go(func() { run(archiver) })
	}
	group.Wait()
	require(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Maxrss)/1024, "peak_MiB")
	return float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / 1e9
}

// BenchmarkFollowFleet archives 64 shards at their peak over TLS to a directory, and then audits
// that log. The processor time includes the donors'.
func BenchmarkFollowFleet(b *testing.B) {
	const shardCount, archiveInterval, duration = 64, 5 * time.Second, 20 * time.Second
	source, mux := &busyShard{payloads: buildPaymentPayloads()}, http.NewServeMux()
	mux.HandleFunc("/v1/log", source.sendLog)
	mux.Handle("/", snapshottest.NewReplica(b, snapshot.DonorOptions{MaxTransfers: shardCount}).Donor)
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	source.url, source.startedAt = server.URL, time.Now()
	archivers := make([]*Archiver, shardCount)
	for index := range archivers {
		store, err := objectstore.Open(b.TempDir())
		require(b, err)
		archivers[index], err = NewArchiver(b.Context(), Options{
			Repository: Repository{Store: store, ClusterID: snapshottest.ClusterID}, ShardCount: 1, HTTPClient: server.Client(), Source: source,
			ArchiveInterval: archiveInterval, SnapshotInterval: time.Hour,
		})
		require(b, err)
	}
	// The last interval begins at duration.
	ctx, cancel := context.WithTimeout(b.Context(), duration+archiveInterval)
	defer cancel()
	b.ReportMetric(measureProcessorSeconds(b, archivers, func(a *Archiver) { a.Follow(ctx) })/duration.Seconds(), "archive_cores")
	b.ReportMetric(measureProcessorSeconds(b, archivers, func(a *Archiver) {
		if sequence := a.getState().generation.getSequence(); int64(sequence) < duration.Milliseconds()*paymentsPerMillisecond {
			b.Errorf("an archiver fell behind, at sequence=%d", sequence)
		}
		require(b, a.audit(b.Context()))
	})/duration.Seconds(), "audit_cores")
	b.ReportMetric(source.maxLag.Seconds(), "max_report_lag_s")
}
