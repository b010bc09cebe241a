package gtid

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// modelLog is a log with the epoch of every sequence, beside its compacted set.
type modelLog struct {
	epochs []Epoch
	set    Set
}

func (l modelLog) getGTID(sequence int) GTID {
	if sequence == 0 {
		return GTID{}
	}
	return GTID{l.epochs[sequence-1], Sequence(sequence)}
}

func (l modelLog) extend(epoch Epoch) modelLog {
	l.epochs = append(slices.Clip(l.epochs), epoch)
	l.set = l.set.Extend(l.getGTID(len(l.epochs))).Compact(RecentEpochCount)
	return l
}

func (l modelLog) truncate(sequence int) modelLog {
	return modelLog{l.epochs[:sequence], l.set.Truncate(l.getGTID(sequence))}
}

// buildForkedLogs returns logs that fork from one another, and copy from one another, at random sequences.
func buildForkedLogs(random *rand.Rand) []modelLog {
	logs, epoch := []modelLog{{}}, Epoch(0)
	for range 8 {
		source := logs[random.IntN(len(logs))]
		log := source.truncate(random.IntN(len(source.epochs) + 1))
		for len(log.epochs) < len(source.epochs) && random.IntN(20) > 0 {
			log = log.extend(source.epochs[len(log.epochs)])
		}
		for range random.IntN(1 + random.IntN(3*RecentEpochCount)) {
			epoch += Epoch(1 + random.IntN(3))
			for range 1 + random.IntN(3) {
				log = log.extend(epoch)
			}
		}
		logs = append(logs, log)
	}
	return logs
}

func TestCompactedSetsBoundTheModel(t *testing.T) {
	undecidedCount := 0
	for seed := range uint64(300) {
		logs := buildForkedLogs(rand.New(rand.NewPCG(seed, 0)))
		for _, log := range logs {
			if parsed, err := ParseSet(log.set.String()); err != nil || parsed.String() != log.set.String() || !parsed.Equal(log.set) {
				t.Fatalf("ParseSet(%s) = %s, %v", log.set, parsed, err)
			}
			for sequence := range len(log.epochs) + 1 {
				last := log.set.Prefix(Sequence(sequence)).Last()
				if int(last.Sequence) > sequence || last != log.getGTID(int(last.Sequence)) {
					t.Fatalf("Prefix(%d) of gtid_set=%s ends at gtid=%s", sequence, log.set, last)
				}
			}
			for _, other := range logs {
				common := 0
				for common < min(len(log.epochs), len(other.epochs)) && log.epochs[common] == other.epochs[common] {
					common++
				}
				proven, possible := int(log.set.CommonPrefix(other.set)), int(log.set.MaxCommonPrefix(other.set))
				fork := log.getGTID(common)
				if proven > common || possible < common || proven < common && log.set.Contains(fork) && other.set.Contains(fork) {
					t.Fatalf("sets %s and %s have proven=%d and possible=%d, expected common=%d", log.set, other.set, proven, possible, common)
				}
				if proven != possible {
					undecidedCount++
				}
				for sequence := range len(other.epochs) + 1 {
					if id := other.getGTID(sequence); sequence > common && log.set.Contains(id) || sequence <= common && !log.set.MayContain(id) {
						t.Fatalf("gtid_set=%s misjudges gtid=%s of a log that forks after sequence=%d", log.set, id, common)
					}
				}
			}
		}
	}
	if undecidedCount == 0 {
		t.Error("no logs forked inside a summary")
	}
}

func TestMillionEpochsKeepTokensDecidable(t *testing.T) {
	var set Set
	var committed, lost []GTID
	var last GTID
	for index := 1; index <= 1_000_000; index++ {
		next := GTID{last.Epoch + 8, last.Sequence + 100_000}
		switch index {
		case 100:
			next.Epoch = last.Epoch + RecoveryEpochGap
		case 400_000, 800_000:
			next.Epoch = last.Epoch.NextGeneration()
		}
		if next.Epoch > last.Epoch+8 {
			lost = append(lost, GTID{last.Epoch, last.Sequence + 1}, GTID{last.Epoch + 8, last.Sequence - 1}, GTID{last.Epoch + 80, last.Sequence + 1_000_000})
		}
		if set, last = set.Extend(next).Compact(RecentEpochCount), next; index%33 == 0 {
			committed = append(committed, GTID{last.Epoch, last.Sequence - 5})
		}
	}
	if intervalCount := len(set.earlier) + 1; intervalCount != RecentEpochCount+4 {
		t.Errorf("interval_count=%d, expected the recent epochs and 4 summaries", intervalCount)
	}
	t.Logf("text_size=%d", len(set.String()))
	if index := slices.IndexFunc(committed, func(id GTID) bool { return !set.MayContain(id) }); index >= 0 {
		t.Errorf("the set excludes the committed gtid=%s", committed[index])
	}
	for _, id := range lost {
		if set.MayContain(id) || !set.HasRecoveryAfter(id.Epoch) {
			t.Errorf("the set does not show that a recovery lost gtid=%s", id)
		}
	}
	if epoch := last.Epoch - 8_000; set.HasRecoveryAfter(epoch) {
		t.Errorf("the set shows a recovery after epoch=%d", epoch)
	}
}

func TestParseSetRefusesInvalidSummaries(t *testing.T) {
	for _, text := range []string{"3-3:1-9", "4-3:1-9", "1-3:1-1", "0-3:1-9", "1-:1-9", "1-5:1-9,4:10-12", "2:1-9,2-5:10-19"} {
		if set, err := ParseSet(text); err == nil {
			t.Errorf("ParseSet(%q) = %s, expected an error", text, set)
		}
	}
}
