package main

import (
	"fmt"
	"testing"

	"example.com/cascade/internal/base/tracepoint"
)

func TestEntryPhasesIgnoreClockOffsetsAndRepetitions(t *testing.T) {
	const clockOffset = -30_000
	files := map[string]string{}
	for _, step := range []struct {
		source string
		point  tracepoint.ChannelPoint
		at     int
	}{
		{"source", tracepoint.EntryCommitted, 0}, {"source", tracepoint.DeliverySent, 1},
		{"destination", tracepoint.DeliveryReceived, clockOffset + 6}, {"destination", tracepoint.CreditExecuted, clockOffset + 106},
		{"destination", tracepoint.CreditCommitted, clockOffset + 1106}, {"destination", tracepoint.CreditCommitted, clockOffset + 2000},
		{"source", tracepoint.ReceiptReceived, 1111}, {"source", tracepoint.ReceiptReceived, 2005},
		{"source", tracepoint.SettlementExecuted, 11_111}, {"source", tracepoint.SettlementCommitted, 111_111},
	} {
		files[step.source] += fmt.Sprintf("0,397,%s,%d,1\n", step.point, 1_000_000+step.at)
	}
	files["source"] += fmt.Sprintf("0,397,%s,1000000,2\n", tracepoint.EntryCommitted) // Another channel's entry, which is never delivered.
	loaded, err := readTrace(writeFiles(t, files))
	paths, incompleteCount := loaded.listEntryPaths(0)
	expected := entryPath{111_111, [...]int64{1, 10, 100, 1000, 10_000, 100_000}, "source", "destination"}
	if err != nil || len(paths) != 1 || paths[0] != expected || incompleteCount != 1 {
		t.Fatalf("paths=%v, incomplete_count=%d, error=%v, expected %v and one incomplete entry", paths, incompleteCount, err, expected)
	}
}
