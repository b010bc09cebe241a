package frame

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"example.com/cascade/internal/model/gtid"
)

func buildExample() Frame {
	previous := gtid.Position{GTID: gtid.GTID{Epoch: 2, Sequence: 10}, Hash: 0x1122334455667788}
	return Build(previous, Header{Kind: KindTransactions, Epoch: 3, Count: 4, Time: time.Unix(0, 0x0102030405060708)}, []byte("payload"))
}

// resealFrame recomputes both checksums, so that the parser examines the fields.
func resealFrame(encoded []byte) []byte {
	order.PutUint32(encoded[headerCRCOffset:], computeHeaderCRC(encoded))
	order.PutUint64(encoded, xxh3.Hash(encoded[versionOffset:]))
	return encoded
}

func TestEncodingIsStable(t *testing.T) {
	const expected = "3de4b8aa7df25b2401010000070000008877665544332211020000000000000003000000000000000b000000000000000807060504030201040000001468bc587061796c6f6164"
	if actual := hex.EncodeToString(buildExample()); actual != expected {
		t.Errorf("encoding=%s; expected %s, or a new Version", actual, expected)
	}
}

func TestBuildRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		previous := gtid.Position{Hash: rapid.Uint64().Draw(t, "hash"), GTID: gtid.GTID{
			Epoch:    gtid.Epoch(rapid.Uint32().Draw(t, "epoch")),
			Sequence: gtid.Sequence(rapid.Uint64Max(1<<61).Draw(t, "sequence")),
		}}
		header := Header{
			Kind:  rapid.SampledFrom([]Kind{KindTransactions, KindEpochStart, KindChecksum}).Draw(t, "kind"),
			Epoch: max(previous.Epoch+gtid.Epoch(rapid.IntRange(0, 2).Draw(t, "epoch_step")), 1),
			Count: rapid.IntRange(1, math.MaxInt32).Draw(t, "count"),
			Time:  time.Unix(0, rapid.Int64().Draw(t, "time")),
		}
		payload := rapid.SliceOf(rapid.Byte()).Draw(t, "payload")
		f, err := Parse(slices.Concat(Build(previous, header, payload), []byte("next frame")))
		if err != nil {
			t.Fatal(err)
		}
		expectedLast := gtid.GTID{Epoch: header.Epoch, Sequence: previous.Sequence + gtid.Sequence(header.Count)}
		if (Header{f.Kind(), f.Epoch(), f.Count(), f.Time()}) != header || f.Previous() != previous ||
			f.Position().GTID != expectedLast || !bytes.Equal(f.Payload(), payload) {
			t.Fatalf("frame=%x; expected header=%+v previous=%s payload=%x", f, header, previous, payload)
		}
	})
}

func TestHashCoversPredecessor(t *testing.T) {
	f := buildExample()
	previous := f.Previous()
	previous.Hash++
	if other := Build(previous, Header{f.Kind(), f.Epoch(), f.Count(), f.Time()}, f.Payload()); other.Position() == f.Position() {
		t.Errorf("frames after different histories share position=%s", f.Position())
	}
}

func TestParseRejectsEveryBitFlip(t *testing.T) {
	for bit := range 8 * len(buildExample()) {
		damaged := buildExample()
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := Parse(damaged); !errors.Is(err, ErrCorrupt) {
			t.Errorf("Parse with flipped bit=%d returned error=%v; expected ErrCorrupt", bit, err)
		}
	}
}

func TestParseSizeRejectsFieldsOutOfRange(t *testing.T) {
	for name, edit := range map[string]func([]byte){
		"newer version":      func(encoded []byte) { encoded[versionOffset] = Version + 1 },
		"kind zero":          func(encoded []byte) { encoded[kindOffset] = 0 },
		"unknown kind":       func(encoded []byte) { encoded[kindOffset] = byte(KindConfiguration) + 1 },
		"oversized payload":  func(encoded []byte) { order.PutUint32(encoded[payloadSizeOffset:], MaxPayloadSize+1) },
		"no transactions":    func(encoded []byte) { order.PutUint32(encoded[countOffset:], 0) },
		"sequence zero":      func(encoded []byte) { order.PutUint64(encoded[firstSequenceOffset:], 0) },
		"sequence overflows": func(encoded []byte) { order.PutUint64(encoded[firstSequenceOffset:], math.MaxUint64) },
		"epoch decreases":    func(encoded []byte) { order.PutUint64(encoded[epochOffset:], 1) },
	} {
		t.Run(name, func(t *testing.T) {
			encoded := buildExample()
			edit(encoded)
			if size, err := ParseSize(resealFrame(encoded)); !errors.Is(err, ErrCorrupt) {
				t.Errorf("ParseSize = %d, %v; expected ErrCorrupt", size, err)
			}
		})
	}
}

func TestReadTellsEndOfStreamFromTruncation(t *testing.T) {
	f := buildExample()
	for size := range len(f) + 1 {
		expected := map[int]error{0: io.EOF, len(f): nil}
		expectedError, isBoundary := expected[size]
		if !isBoundary {
			expectedError = io.ErrUnexpectedEOF
		}
		if _, err := Read(bytes.NewReader(f[:size])); !errors.Is(err, expectedError) {
			t.Errorf("Read of size=%d returned error=%v; expected %v", size, err, expectedError)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(buildExample()), false)
	f.Add([]byte(buildExample()), true)
	f.Add(make([]byte, HeaderSize), true)
	f.Fuzz(func(t *testing.T, encoded []byte, isResealed bool) {
		if isResealed && len(encoded) >= HeaderSize {
			encoded = resealFrame(slices.Clone(encoded))
		}
		parsed, parseErr := Parse(encoded)
		read, readErr := Read(bytes.NewReader(encoded))
		if !bytes.Equal(parsed, read) || (parseErr == nil) != (readErr == nil) || parseErr != nil && !errors.Is(parseErr, ErrCorrupt) {
			t.Fatalf("Parse = %x, %v, but Read = %x, %v", parsed, parseErr, read, readErr)
		}
		if parseErr == nil && (parsed.Position().Compare(parsed.Previous().GTID) <= 0 || parsed.Position().Sequence < parsed.FirstSequence()) {
			t.Errorf("accepted a frame that ends at %s after %s", parsed.Position(), parsed.Previous())
		}
	})
}

func TestExtendKeepsTheLastConfiguration(t *testing.T) {
	first := Build(gtid.Position{}, Header{Kind: KindConfiguration, Epoch: 1, Count: 1}, []byte("members"))
	second := Build(first.Position(), Header{Kind: KindTransactions, Epoch: 4, Count: 3}, []byte("writes"))
	checkpoint := second.Extend(first.Extend(gtid.Checkpoint{}))
	if checkpoint.Position() != second.Position() || checkpoint.History.String() != "1:1-1,4:2-4" || checkpoint.Configuration != "members" {
		t.Errorf("checkpoint=%+v; expected position=%s, gtid_set=1:1-1,4:2-4 and configuration=members", checkpoint, second.Position())
	}
}
