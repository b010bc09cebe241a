package tracepoint

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestRangeRecordsOnlyItsSampledSequences(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(DirectoryVariable, directory)
	if err := Start("voter", 3); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = current.Swap(nil).file.Close() }()
	at := time.UnixMicro(42)
	RecordRange[uint64](Sealed, SampleInterval, 2*SampleInterval-1, at, "")
	RecordRange[uint64](Sealed, 5*SampleInterval, SampleInterval, at, "")
	RecordRange[uint64](Acknowledged, 2*SampleInterval-1, 3*SampleInterval, at, "other")
	actual, err := os.ReadFile(filepath.Join(directory, fmt.Sprintf("voter.%d.csv", os.Getpid())))
	if expected := "3,794,acknowledged,42,other\n3,1191,acknowledged,42,other\n"; err != nil || string(actual) != expected {
		t.Errorf("file=%q, error=%v, expected %q", actual, err, expected)
	}
}

func TestNothingIsSampledWithoutDirectory(t *testing.T) {
	t.Setenv(DirectoryVariable, "")
	if err := Start("voter", 0); err != nil || IsSampled[uint64](SampleInterval) {
		t.Errorf("Start returned %v, and IsEnabled %t", err, IsEnabled())
	}
}

func TestMissingDirectoryIsAnError(t *testing.T) {
	t.Setenv(DirectoryVariable, filepath.Join(t.TempDir(), "absent"))
	if Start("voter", 0) == nil {
		t.Error("Start returned nil")
	}
}
