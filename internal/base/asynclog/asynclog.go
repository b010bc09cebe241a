// Package asynclog provides a logger that never waits for its output, so that a
// full pipe or a stalled disk cannot stop a goroutine that logs, whatever it holds.
package asynclog

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

const (
	// maxBufferSize bounds the unwritten records. Further ones are dropped and counted.
	maxBufferSize = 1 << 20
	stopTimeout   = time.Second
)

// New returns a logger whose records newHandler encodes, and a goroutine writes to
// output. stop waits briefly for the remaining records, and ends that goroutine.
func New(output io.Writer, newHandler func(io.Writer) slog.Handler) (logger *slog.Logger, stop func()) {
	records := &buffer{hasRecords: wakeup.New()}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		records.copyTo(ctx, output, slog.New(newHandler(output)))
	}()
	return slog.New(newHandler(records)), func() {
		cancel()
		select {
		case <-stopped:
		case <-time.After(stopTimeout):
		}
	}
}

// buffer holds encoded records. A slog handler passes each to Write whole.
type buffer struct {
	hasRecords wakeup.Signal

	mutex        sync.Mutex
	records      []byte
	droppedCount int
}

func (b *buffer) Write(record []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.records) < maxBufferSize {
		b.records = append(b.records, record...)
	} else {
		b.droppedCount++
	}
	b.hasRecords.Notify()
	return len(record), nil
}

func (b *buffer) copyTo(ctx context.Context, output io.Writer, directLogger *slog.Logger) {
	for isStopping := false; !isStopping; {
		select {
		case <-b.hasRecords:
		case <-ctx.Done():
			isStopping = true
		}
		b.mutex.Lock()
		records, droppedCount := b.records, b.droppedCount
		b.records, b.droppedCount = nil, 0
		b.mutex.Unlock()
		if len(records) > 0 {
			_, _ = output.Write(records) // There is nowhere else to report a failure.
		}
		if droppedCount > 0 {
			directLogger.Error("dropped log records while the output was blocked", "record_count", droppedCount)
		}
	}
}
