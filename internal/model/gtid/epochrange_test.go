package gtid

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// buildHistories returns a random history, its compacted form, and the epochs that the compactions have summarized.
func buildHistories(random *rand.Rand) (exact, compacted Set, ranges []EpochRange) {
	var last GTID
	for range random.IntN(40) {
		if last.Epoch += Epoch(1 + random.IntN(3)); random.IntN(15) == 0 {
			last.Epoch = last.Epoch.NextGeneration()
		}
		last.Sequence += Sequence(1 + random.IntN(4))
		next := compacted.Extend(last)
		if random.IntN(4) > 0 {
			next = next.Compact(3)
		}
		exact, compacted, ranges = exact.Extend(last), next, append(ranges, next.ListSummarizedSince(compacted)...)
	}
	return exact, compacted, ranges
}

func TestExpandReversesCompact(t *testing.T) {
	for seed := range uint64(500) {
		exact, compacted, ranges := buildHistories(rand.New(rand.NewPCG(seed, 0)))
		if actual := compacted.Expand(ranges); actual.String() != exact.String() {
			t.Fatalf("seed=%d: gtid_set=%s expands to %s, expected %s", seed, compacted, actual, exact)
		}
	}
}

// A build without the table leaves gaps in it.
func TestExpandWithGapsProvesOnlyKnownEpochs(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		exact, compacted, ranges := buildHistories(random)
		ranges = slices.DeleteFunc(ranges, func(EpochRange) bool { return random.IntN(2) == 0 })
		actual := compacted.Expand(ranges)
		for sequence := Sequence(1); sequence <= exact.Last().Sequence; sequence++ {
			id := GTID{exact.EpochAt(sequence), sequence}
			isKnown := compacted.Contains(id) || slices.ContainsFunc(ranges, func(known EpochRange) bool { return known.Last.Epoch == id.Epoch })
			if !actual.MayContain(id) || isKnown && !actual.Contains(id) || actual.HasRecoveryAfter(id.Epoch) != exact.HasRecoveryAfter(id.Epoch) {
				t.Fatalf("seed=%d: gtid_set=%s is wrong about gtid=%s of %s", seed, actual, id, exact)
			}
		}
	}
}
