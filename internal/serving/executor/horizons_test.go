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
		for range 2 { // The first request may only commit a pending horizon.
			archived = s.progress.Last
			advanceHorizons(modelTimeCount)
		}
		for key := range sequences {
			s.expectReply(t, s.prefetchPayment(t, key), "-EXPIRED")
		}
	})
}
