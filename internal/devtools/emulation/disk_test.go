package emulation

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDropUnsyncedWrites(t *testing.T) {
	write := func(file vfs.File, text string) error {
		_, err := file.Write([]byte(text))
		return err
	}
	writeAt := func(file vfs.File, text string, offset int64) error {
		_, err := file.WriteAt([]byte(text), offset)
		return err
	}
	testCases := []struct {
		name string
		// run starts from a file with the synced contents "0123".
		run      func(fs *FS, path string, file vfs.File) error
		expected string
	}{
		{"append", func(_ *FS, _ string, file vfs.File) error { return write(file, "45") }, "0123"},
		{"synced append", func(_ *FS, _ string, file vfs.File) error {
			return errors.Join(write(file, "45"), file.SyncData(), write(file, "67"))
		}, "012345"},
		{"overlapping overwrites", func(_ *FS, _ string, file vfs.File) error {
			return errors.Join(writeAt(file, "abcd", 2), writeAt(file, "xy", 1))
		}, "0123"},
		{"closed and renamed", func(fs *FS, path string, file vfs.File) error {
			return errors.Join(write(file, "45"), file.Close(), fs.Rename(path, path+"2"), fs.Link(path+"2", path))
		}, "0123"},
		{"synced through another handle", func(fs *FS, path string, file vfs.File) error {
			other, err := fs.Open(path)
			return errors.Join(err, write(file, "45"), other.Sync(), other.Close())
		}, "012345"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			fs, path := openEnvironment(t, Conditions{}).NewFS("node"), filepath.Join(t.TempDir(), "file")
			file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			requireNoError(t, errors.Join(write(file, "0123"), file.Sync(), testCase.run(fs, path, file), fs.DropUnsyncedWrites()))
			if actual, err := os.ReadFile(path); string(actual) != testCase.expected || err != nil {
				t.Errorf("file holds %q, %v; expected %q", actual, err, testCase.expected)
			}
		})
	}
}

func TestSlowAndFrozenDisk(t *testing.T) {
	environment := openEnvironment(t, Conditions{Disks: map[string]Disk{"node": {IsFrozen: true}}})
	file, err := environment.NewFS("node").Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(time.Second-time.Millisecond, func() {
			_ = environment.Publish(Conditions{Disks: map[string]Disk{"node": {SyncDelay: 200 * time.Millisecond, BytesPerSecond: 1000}}})
		})
		startTime := time.Now()
		_, err := file.Write(make([]byte, 30))
		requireNoError(t, errors.Join(err, file.Sync()))
		if elapsed, expected := time.Since(startTime), 1230*time.Millisecond; elapsed != expected {
			t.Errorf("a write and an fsync took %s of fake time; expected %s", elapsed, expected)
		}
	})
}
