package datadir

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/shard"
)

func TestFormatVersionNeverFallsAndNewerOneIsRefused(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Path: "/data", ClusterID: "cluster", NodeID: "node"}
	for version := shard.FormatVersion2; version <= shard.MaxFormatVersion+1; version++ {
		directory, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		if actual := directory.FormatVersion(); actual != version-1 {
			t.Fatalf("format_version=%d, expected %d", actual, version-1)
		}
		for _, err := range []error{directory.RaiseFormatVersion(version), directory.SaveState(shard.DurableState{}), directory.Close()} {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), "supports format_version=6 but not format_version=7") {
		t.Errorf("Open gave error %v, expected one that names both versions", err)
	}
}
