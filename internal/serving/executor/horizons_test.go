package executor

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

func TestPaymentsExpireOnlyOnceArchived(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, sequences, archived := startModelShard(t), map[modelKey]gtid.Sequence{}, gtid.Sequence(0)
		advanceHorizons := func(timeStep int) {
			s.pipeline.AdvanceHorizons(writeset.Horizons{Sequence: s.progress.Last, Time: writeset.KeyTime(getModelTime(timeStep).UnixMilli())}, archived)
			s.stepExecutor()
		}
		t.Repeat(map[string]func(*rapid.T){
			"pay": func(t *rapid.T) {
				if key := drawKey(t); strings.HasPrefix(s.executeGroup(t, s.prefetchPayment(t, key)), "[ok") {
					sequences[key], s.progress.Commit = s.progress.Last, s.progress.Last
				}
			},
			"archive": func(t *rapid.T) {
				archived = gtid.Sequence(rapid.IntRange(int(archived), int(s.progress.Commit)).Draw(t, "archived"))
			},
			"expire": func(t *rapid.T) { advanceHorizons(drawTimeStep(t)) },
			"apply":  s.applySomeFrames, "failover": s.failOver,
			"": func(t *rapid.T) {
				for _, key := range modelKeys {
					if sequences[key] > archived {
						s.expectReply(t, s.prefetchPayment(t, key), "[duplicate")
					}
				}
			},
		})
		archived = s.progress.Last
		advanceHorizons(modelTimeCount)
		for key := range sequences {
			s.expectReply(t, s.prefetchPayment(t, key), "-EXPIRED")
		}
	})
}

func TestRecordSpansProtectEveryUnarchivedRecord(t *testing.T) {
	const recordCount = 5 * maxSpanCount
	getKeyTime := func(sequence gtid.Sequence) writeset.KeyTime { return writeset.KeyTime(sequence * spanKeyTimeRange) }
	var spans recordSpans
	for sequence := gtid.Sequence(1); sequence <= recordCount; sequence++ {
		spans.add(recordSpan{sequence, getKeyTime(sequence)})
	}
	for archived := range gtid.Sequence(recordCount) {
		horizon, expected := spans.limitHorizon(getKeyTime(2*recordCount), archived), getKeyTime(archived+1)
		if isRecent := archived > recordCount-maxSpanCount/4; horizon > expected || isRecent && horizon != expected || len(spans) > maxSpanCount {
			t.Fatalf("horizon=%d at archived=%d with span_count=%d, expected %d", horizon, archived, len(spans), expected)
		}
	}
}
