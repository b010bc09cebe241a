package changefeed

import (
	"encoding/json"
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// newLog has purged 1:1-10. It holds the transactions 1:11-13, an epoch start
// at 3:14, and the transactions 3:15-17 and 3:18-20.
func newLog(t *testing.T) *wal.Log {
	log, err := wal.Open(wal.Options{FS: vfs.NewMem(), Directory: "/log", CacheSize: 1})
	if err != nil {
		t.Fatal(err)
	}
	err = log.Reset(gtid.Checkpoint{History: gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 10})})
	var builder writeset.Builder
	for range 3 {
		builder.Delete([]byte("key"))
		builder.EndTransaction()
	}
	transactions := func(epoch gtid.Epoch) frame.Frame {
		return frame.Build(log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: 3}, builder.Bytes())
	}
	err = errors.Join(err, log.Append(transactions(1)),
		log.Append(frame.Build(log.Last(), frame.Header{Kind: frame.KindEpochStart, Epoch: 3, Count: 1}, nil)),
		log.Append(transactions(3)), log.Append(transactions(3)), log.Sync())
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func TestRead(t *testing.T) {
	const commit = 17
	testCases := []struct {
		name, after       string
		maxCount, maxSize int
		expectedTokens    string
		expectedLast      string
		expectedError     error
	}{
		{"oldest to committed", "", 9, 999, "1:11 1:12 1:13 3:15 3:16 3:17", "3:17", nil},
		{"at the base", "1:10", 1, 999, "1:11", "1:11", nil},
		{"inside frames", "1:12", 2, 999, "1:13 3:15", "3:15", nil},
		{"size limit", "3:14", 9, 1, "3:15", "3:15", nil},
		{"position only", "", 0, 999, "", "1:10", nil},
		{"at the end", "3:17", 9, 999, "", "3:17", nil},
		{"purged", "1:9", 9, 999, "", "0:0", ErrPurged},
		{"start of the history", "0:0", 9, 999, "", "0:0", ErrPurged},
		{"uncommitted", "3:18", 9, 999, "", "0:0", ErrBehind},
		{"another epoch", "2:15", 9, 999, "", "0:0", ErrForeignToken},
		{"discarded suffix", "1:99", 9, 999, "", "0:0", ErrForeignToken},
	}
	log, tokenPattern := newLog(t), regexp.MustCompile(`(?m)^\{"token":"7:(\d+:\d+)"`)
	for _, testCase := range testCases {
		request := Request{Shard: 7, MaxCount: testCase.maxCount, MaxSize: testCase.maxSize}
		if after, err := gtid.Parse(testCase.after); err == nil {
			request.After = &after
		}
		batch, err := Read(log, commit, request)
		var tokens []string
		for _, match := range tokenPattern.FindAllSubmatch(batch.Lines, -1) {
			tokens = append(tokens, string(match[1]))
		}
		if strings.Join(tokens, " ") != testCase.expectedTokens || batch.Count != len(tokens) ||
			batch.Last.String() != testCase.expectedLast || !errors.Is(err, testCase.expectedError) {
			t.Errorf("%s: tokens=%v last=%s error=%v", testCase.name, tokens, batch.Last, err)
		}
	}
}

func TestReadOmitsABoundedNumberOfSessionRecords(t *testing.T) {
	const count = 2 * maxOmittedCount
	var builder writeset.Builder
	for range count {
		builder.PutElement([]byte("\x10id"), []byte("session record"))
		builder.EndTransaction()
	}
	log := newLog(t)
	after := log.Last().GTID
	appendErr := log.Append(frame.Build(log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: after.Epoch, Count: count}, builder.Bytes()))
	batch, err := Read(log, log.Last().Sequence, Request{After: &after, MaxCount: count, MaxSize: 1 << 20})
	lineCount := int(batch.Last.Sequence / checkpointInterval)
	if err = errors.Join(appendErr, err); err != nil || batch.Count != lineCount || int(batch.Last.Sequence-after.Sequence) != maxOmittedCount+lineCount {
		t.Errorf("count=%d last=%s error=%v, expected omitted_count=%d and line_count=%d", batch.Count, batch.Last, err, maxOmittedCount, lineCount)
	}
	checkpoint := regexp.MustCompile(`(?m)^\{"token":"0:3:(256|512)","time":"[^"]+","payments":\[\],"writes":\[\]\}$`)
	if len(checkpoint.FindAll(batch.Lines, -1)) != 2 {
		t.Errorf("lines=%.200q, expected empty ones at sequences 256 and 512", batch.Lines)
	}
}

func TestLongLineIsEncodedInParts(t *testing.T) {
	values := []string{strings.Repeat("\x01é€😀", 1<<19), strings.Repeat("\xff\x00", 1<<20+1)}
	var builder writeset.Builder
	for _, value := range values {
		builder.Put([]byte("key"), []byte("\x01"+value))
	}
	builder.EndTransaction()
	log := newLog(t)
	after := log.Last().GTID
	appendErr := log.Append(frame.Build(log.Last(), frame.Header{Kind: frame.KindTransactions, Epoch: after.Epoch, Count: 1}, builder.Bytes()))
	batch, err := Read(log, log.Last().Sequence, Request{After: &after, MaxCount: 9, MaxSize: 999})
	if err = errors.Join(appendErr, err); err != nil || batch.Count != 1 || len(batch.Lines) > 0 {
		t.Fatalf("count=%d buffered_size=%d error=%v, expected one line that is not buffered", batch.Count, len(batch.Lines), err)
	}
	var line []byte
	batch.LongLine.VisitParts(func(part []byte) bool {
		if line = append(line, part...); len(part) > 2*linePartSize {
			t.Errorf("part_size=%d", len(part))
		}
		return true
	})
	var decoded struct {
		Writes []struct {
			Value  string
			Binary []byte `json:"value_base64"`
		}
	}
	if err := json.Unmarshal(line, &decoded); err != nil || len(line) != batch.LongLine.Size ||
		decoded.Writes[0].Value != values[0] || string(decoded.Writes[1].Binary) != values[1] {
		t.Errorf("size=%d announced_size=%d error=%v, or the values differ", len(line), batch.LongLine.Size, err)
	}
}
