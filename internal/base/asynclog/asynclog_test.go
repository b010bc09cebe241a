package asynclog

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestBlockedOutputCostsOnlyCountedRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 5000
		reader, writer := io.Pipe()
		logger, stop := New(writer, func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) })
		logger.Info("this record blocks the output")
		synctest.Wait()
		for range recordCount {
			logger.Info("event", "detail", strings.Repeat("x", 1000))
		}
		go func() {
			stop()
			writer.Close()
		}()
		output, _ := io.ReadAll(reader)
		droppedCount := recordCount - strings.Count(string(output), "msg=event")
		if droppedCount == 0 || !strings.HasSuffix(string(output), fmt.Sprintf("record_count=%d\n", droppedCount)) {
			t.Errorf("dropped_count=%d, but the output ends with %q", droppedCount, output[len(output)-100:])
		}
	})
}
