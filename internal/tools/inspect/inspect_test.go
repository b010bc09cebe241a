package inspect

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createDirectory(t *testing.T) *datadir.Directory {
	directory, err := datadir.Open(datadir.Options{FS: vfs.NewMem(), Path: "/data", ClusterID: "cluster", NodeID: "node"})
	requireNoError(t, err)
	return directory
}

func createLog(t *testing.T, layout datadir.Layout) *wal.Log {
	log, err := wal.Open(wal.Options{FS: layout.FS, Directory: layout.LogPath(), DiscardDirectory: layout.DiscardPath()})
	requireNoError(t, err)
	return log
}

// appendFrames appends a frame for each word of keys, with a transaction for each letter.
func appendFrames(t *testing.T, log *wal.Log, epoch gtid.Epoch, keys string) {
	for word := range strings.FieldsSeq(keys) {
		var builder writeset.Builder
		for _, key := range []byte(word) {
			builder.Delete([]byte{key})
			builder.EndTransaction()
		}
		header := frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: len(word), Time: time.Unix(0, 0)}
		requireNoError(t, log.Append(frame.Build(log.Last(), header, builder.Bytes())))
	}
	requireNoError(t, log.Sync())
}

func requireTransactions(t *testing.T, layout datadir.Layout, source Source, filter Filter, expected string) {
	t.Helper()
	directory, err := Open(layout)
	requireNoError(t, err)
	var found []string
	requireNoError(t, directory.Visit(source, filter, func(transaction Transaction) error {
		found = append(found, fmt.Sprintf("%s=%s", transaction.GTID, transaction.Writes[0].Key))
		return nil
	}))
	if actual := strings.Join(found, " "); actual != expected {
		t.Errorf("source=%s with filter=%+v has %q, expected %q", source, filter, actual, expected)
	}
}

func TestLogAndDiscardsOfRunningNode(t *testing.T) {
	layout := createDirectory(t).Layout
	log := createLog(t, layout)
	appendFrames(t, log, 1, "abc xy")
	requireNoError(t, log.Truncate(3))
	appendFrames(t, log, 2, "db")
	requireTransactions(t, layout, SourceLog, Filter{}, "1:1=a 1:2=b 1:3=c 2:4=d 2:5=b")
	requireTransactions(t, layout, SourceLog, Filter{First: 3, Last: 4}, "1:3=c 2:4=d")
	requireTransactions(t, layout, SourceLog, Filter{First: 99}, "")
	requireTransactions(t, layout, SourceLog, Filter{Key: []byte("b")}, "1:2=b 2:5=b")
	requireTransactions(t, layout, SourceDiscarded, Filter{}, "")
	log.SetVerified(true)
	requireNoError(t, log.FinalizeDiscards(5))
	requireTransactions(t, layout, SourceDiscarded, Filter{}, "1:4=x 1:5=y")
}

func TestErrantTransactions(t *testing.T) {
	testCases := []struct {
		name string
		// epoch is that of the shard's transactions after the shared ones.
		epoch    gtid.Epoch
		isPurged bool
		expected string
	}{
		{"other epoch", 2, true, "1:4=x 1:5=y 1:6=z"},
		{"other hash", 1, false, "1:4=x 1:5=y 1:6=z"},
		{"other hash that was purged", 1, true, "1:6=z"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			directory := createDirectory(t)
			appendFrames(t, createLog(t, directory.Layout), 1, "a bc xy z")
			staging := datadir.Layout{FS: directory.FS, Path: directory.StagingPath()}
			log := createLog(t, staging)
			appendFrames(t, log, 1, "a bc")
			appendFrames(t, log, testCase.epoch, "de f g")
			if testCase.isPurged {
				requireNoError(t, log.Reset(gtid.Checkpoint{History: log.History(), Hash: log.Last().Hash}))
			}
			requireNoError(t, directory.FS.MkdirAll(staging.StoragePath(), 0o700))
			requireNoError(t, directory.InstallStaging(true))
			requireTransactions(t, directory.Layout, SourceErrant, Filter{}, testCase.expected)
		})
	}
}

func TestUserBytesAreEscaped(t *testing.T) {
	transaction := Transaction{
		Source: SourceLog, GTID: gtid.GTID{Epoch: 1, Sequence: 2}, Time: time.Unix(0, 0).UTC(), Kind: "transaction",
		Writes: []writeset.Write{{Kind: writeset.Put, Key: []byte("a\"\n"), Value: []byte("\x1b\xff")}},
	}
	expectedText := "log 1:2 1970-01-01T00:00:00.000000000Z transaction\n" + `  put "a\"\n" raw="\x1b\xff"`
	if actual := transaction.String(); actual != expectedText {
		t.Errorf("text is %q, expected %q", actual, expectedText)
	}
	expectedJSON := `{"source":"log","gtid":"1:2","time":"1970-01-01T00:00:00Z","kind":"transaction",` +
		`"writes":[{"key":"a\\\"\\n","operation":"put","raw":"\\x1b\\xff"}]}`
	if actual, err := json.Marshal(transaction); string(actual) != expectedJSON {
		t.Errorf("JSON is %s with error %v, expected %s", actual, err, expectedJSON)
	}
}

func TestFilterFindsWriteWhosePartsPrecedeFirst(t *testing.T) {
	layout := createDirectory(t).Layout
	log := createLog(t, layout)
	var staged, part, commit writeset.Builder
	staged.Delete([]byte("large"))
	part.Stage(0, staged.Pending())
	commit.ApplyStaged(1, len(staged.Pending()))
	for _, builder := range []*writeset.Builder{&part, &commit} {
		builder.EndTransaction()
		header := frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1}
		requireNoError(t, log.Append(frame.Build(log.Last(), header, builder.Bytes())))
		appendFrames(t, log, 1, "x")
	}
	requireTransactions(t, layout, SourceLog, Filter{First: 3, Key: []byte("large")}, "1:3=large")
}
