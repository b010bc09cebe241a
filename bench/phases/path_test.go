package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/cascade/internal/base/tracepoint"
)

// writePayments writes two payments whose phases take 100 µs each, except slowPhase of the second, on machines whose clocks differ.
func writePayments(t *testing.T, slowPhase phase) (directory string) {
	steps := []struct {
		source string
		point  tracepoint.Point
		detail string
	}{
		{"client", tracepoint.Scheduled, ""}, {"client", tracepoint.ClientSent, ""}, {"client", tracepoint.GatewayReceived, ""},
		{"client", tracepoint.FirstSent, ""}, {"client", tracepoint.LastSent, ""},
		{"primary", tracepoint.Submitted, ""}, {"primary", tracepoint.Executed, ""}, {"primary", tracepoint.Sealed, ""},
		{"voter", tracepoint.FrameReceived, ""}, {"voter", tracepoint.SyncStarted, ""}, {"voter", tracepoint.FramesSynced, ""}, {"voter", tracepoint.SealSynced, ""},
		{"primary", tracepoint.Acknowledged, "voter"}, {"primary", tracepoint.Released, ""}, {"primary", tracepoint.Decided, ""},
		{"client", tracepoint.ReplyReceived, ""}, {"client", tracepoint.GatewayReplied, ""}, {"client", tracepoint.Completed, ""},
	}
	offsets, files := map[string]int{"primary": 30_000, "voter": -20_000}, map[string]string{}
	for sequence := range 2 {
		now := 1_000_000 * (1 + sequence)
		for index, step := range steps {
			files[step.source] += fmt.Sprintf("0,%d,%s,%d,%s\n", sequence, step.point, now+offsets[step.source], step.detail)
			if step.point == tracepoint.Released {
				files[step.source] += fmt.Sprintf("0,%d,%s,%d,\n", sequence, tracepoint.Committed, now+offsets[step.source])
			}
			if now += 100; sequence == 1 && phase(index) == slowPhase {
				now += 60_000
			}
		}
	}
	return writeFiles(t, files)
}

// writeFiles writes the trace of each source.
func writeFiles(t *testing.T, files map[string]string) (directory string) {
	directory = t.TempDir()
	for source, text := range files {
		if err := os.WriteFile(filepath.Join(directory, source+".1.csv"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestDelayIsAttributedToItsPhaseDespiteClockOffsets(t *testing.T) {
	for slowPhase := range phaseUntraced {
		loaded, err := readTrace(writePayments(t, slowPhase))
		paths := loaded.listPaths(0)
		if err != nil || len(paths) != 2 {
			t.Fatalf("path_count=%d, error=%v, expected 2 paths", len(paths), err)
		}
		var expected [phaseCount]int64
		for index := range phaseUntraced {
			expected[index] = 100
		}
		if expected[slowPhase] += 60_000; paths[1].phases != expected || paths[1].getSlowestPhase() != slowPhase {
			t.Errorf("phases=%v, expected %v", paths[1].phases, expected)
		}
	}
}
