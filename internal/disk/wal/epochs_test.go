package wal

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// appendEpochs appends one configuration frame in each of epochCount new epochs.
func appendEpochs(t *testing.T, log *Log, epochCount int) (frames []frame.Frame) {
	t.Helper()
	for range epochCount {
		header := frame.Header{Kind: frame.KindConfiguration, Epoch: log.Last().Epoch + 8, Count: 1, Time: time.Unix(1, 0)}
		frames = append(frames, frame.Build(log.Last(), header, []byte("{}")))
		requireNoError(t, log.Append(frames[len(frames)-1]))
	}
	requireNoError(t, log.Sync())
	return frames
}

func TestHashDecidesInsideSummarizedEpochs(t *testing.T) {
	options := newOptions(vfs.NewMem())
	log := openLog(t, options)
	frames := appendEpochs(t, log, 2000)
	requireNoError(t, log.Close())
	log = openLog(t, options)
	if text := log.History().String(); len(text) > 20*gtid.RecentEpochCount {
		t.Errorf("gtid_set=%s is not compacted", text)
	}
	position := frames[100].Position()
	otherEpoch := position
	otherEpoch.Epoch++
	for candidate, expected := range map[gtid.Position]bool{position: true, otherEpoch: false, {GTID: position.GTID}: false} {
		if actual, err := log.Contains(candidate); actual != expected || err != nil {
			t.Errorf("Contains(%s) = %t, %v", candidate, actual, err)
		}
	}

	requireNoError(t, log.Truncate(position.Sequence))
	if log.Last() != position {
		t.Fatalf("the truncated log ends at position=%s, expected %s", log.Last(), position)
	}
	for _, f := range frames[101:200] {
		requireNoError(t, log.Append(f))
	}
	appendFrames(t, log, log.Last().Epoch+1, 1)
	appendEpochs(t, log, 2*gtid.RecentEpochCount)
	log.SetVerified(true)
	requireNoError(t, log.FinalizeDiscards(log.Last().Sequence))
	var discarded []frame.Frame
	requireNoError(t, ReadFinalDiscards(options.FS, options.DiscardDirectory, func(f frame.Frame) error {
		discarded = append(discarded, f)
		return nil
	}))
	requireFrames(t, discarded, frames[200:])
}

func TestOnlyDiscardsOfUnacknowledgedWritesArePruned(t *testing.T) {
	options := newOptions(vfs.NewMem())
	log := openLog(t, options)
	appendEpochs(t, log, 1)
	for index := range maxRoutineDiscardCount + 10 {
		kept := log.Last()
		appendFrames(t, log, kept.Epoch, 1)
		requireNoError(t, log.Truncate(kept.Sequence))
		if index == 0 {
			appendFrames(t, log, kept.Epoch.NextGeneration(), 1)
		}
		if appendEpochs(t, log, 1); index%10 == 9 {
			log.SetVerified(true)
			requireNoError(t, log.FinalizeDiscards(log.Last().Sequence))
		}
	}
	for suffix, expected := range map[string]int{unacknowledgedSuffix: maxRoutineDiscardCount, finalSuffix: maxRoutineDiscardCount + 1, provisionalSuffix: 0} {
		if paths, err := listDiscards(options.FS, options.DiscardDirectory, suffix); len(paths) != expected || err != nil {
			t.Errorf("suffix=%s has file_count=%d with error %v, expected %d", suffix, len(paths), err, expected)
		}
	}
}
