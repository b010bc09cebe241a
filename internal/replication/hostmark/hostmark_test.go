package hostmark

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestOpenFindsLastMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mark")
	var expected shard.Marks
	for _, reached := range []gtid.GTID{{Epoch: 7, Sequence: 1_000_000}, {Epoch: 8}, {Epoch: 9}} {
		file, err := Open(path)
		if err != nil {
			t.Fatal(err)
		}
		if marks := file.GetMarks(); !slices.Equal(marks, expected) {
			t.Fatalf("marks=%v, expected %v", marks, expected)
		}
		expected = shard.Marks{{Node: "voter1", Incarnation: "a", Reached: reached}}
		if err := errors.Join(file.Save(expected[0]), file.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOpenRefusesLinks(t *testing.T) {
	for name, createLink := range map[string]func(target, path string) error{"symbolic": os.Symlink, "hard": os.Link} {
		target := filepath.Join(t.TempDir(), "target")
		if err := errors.Join(os.WriteFile(target, nil, 0o600), createLink(target, target+".mark")); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(target + ".mark"); err == nil {
			t.Errorf("Open accepted a %s link", name)
		}
	}
}
