package bench

import (
	"context"
	"io"
	"net"
	"slices"
	"time"

	"example.com/cascade/internal/devtools/bench/load"
)

// A plain echo between the same machines shows how late any service would be there.
const (
	echoPort = "6999"
	echoRate = 100
)

// Echo describes the echoes of one machine, outside the planned events.
type Echo struct {
	Host         string  `json:"host"`
	P50Ms        float64 `json:"p50_ms"`
	LateFraction float64 `json:"late_fraction"`
}

// serveEcho returns what each connection sends, until listener closes.
func serveEcho(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, connection)
		}()
	}
}

// sendEchoes follows recorder's schedule. A lost connection makes all later echoes late.
func sendEchoes(ctx context.Context, host string, recorder *load.Recorder) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(host, echoPort))
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(recorder.End().Add(time.Second)); err != nil {
		return err
	}
	generator := load.Generator{WorkerCount: 1, MaxBatchSize: 60 * echoRate, Send: func(_ context.Context, batch load.Batch) (outcome load.Outcome) {
		payload := make([]byte, batch.Count)
		if _, outcome.Err = connection.Write(payload); outcome.Err == nil {
			_, outcome.Err = io.ReadFull(connection, payload)
		}
		if outcome.Err != nil {
			outcome.FailedCount = batch.Count
		}
		return outcome
	}}
	generator.Run(ctx, echoRate, recorder)
	return nil
}

// summarizeEchoes leaves out the late periods that began during a fault.
func summarizeEchoes(host string, result load.Result, planned []Event) Echo {
	var lateCount, excludedCount int64
	for _, period := range result.LatePeriods {
		if slices.ContainsFunc(planned, func(event Event) bool { return period.Start.After(event.Time) && period.Start.Before(event.end) }) {
			excludedCount += period.Count
		} else {
			lateCount += period.Count
		}
	}
	return Echo{host, result.Latency.P50Ms, float64(lateCount) / float64(max(1, result.Latency.Count+result.FailedCount-excludedCount))}
}
