package datadir

import (
	"path"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/shard"
)

// makeUnreadable fails each read and write in place of a file, until another takes its path.
func makeUnreadable(fileSystem vfs.FS, filePath string) vfs.FS {
	isReplaced := false
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch kind := operation.Kind; {
		case isReplaced || operation.Path != filePath && operation.Path != filePath+fsutil.TemporarySuffix:
		case kind == errorfs.OpRemove || kind == errorfs.OpRemoveAll || kind == errorfs.OpRename:
			isReplaced = true
		case operation.Path == filePath && (kind == errorfs.OpFileRead || kind == errorfs.OpFileReadAt || kind == errorfs.OpFileWriteAt):
			return syscall.EIO
		}
		return nil
	}))
}

func TestDamageToOneSmallFileLosesNothing(t *testing.T) {
	faults := map[string]func(vfs.FS, string) vfs.FS{
		"unreadable": makeUnreadable,
		"overwritten": func(fileSystem vfs.FS, filePath string) vfs.FS {
			requireNoError(t, fsutil.WriteFile(fileSystem, filePath, []byte("garbage")))
			return fileSystem
		},
	}
	for faultName, damage := range faults {
		for _, version := range []shard.FormatVersion{shard.FormatVersion1, shard.MaxFormatVersion} {
			options, state := newOptions(vfs.NewMem()), savedState
			state.FormatVersion = version
			directory := openDirectory(t, options)
			requireNoError(t, directory.SaveState(state))
			writeData(t, directory.Layout, "old")
			requireNoError(t, directory.Close())
			// Each start must repair one copy, or the damage to the next loses both.
			for _, name := range []string{"state.0", "state.1"} {
				options.FS = damage(options.FS, path.Join(options.Path, name))
				directory, err := Open(options)
				if err != nil {
					t.Errorf("with %s %s at format_version=%d: %v", faultName, name, version, err)
					break
				}
				if directory.State() != state || readData(directory.Layout) != "old,old" {
					t.Errorf("with %s %s: state=%+v data=%q, expected %+v and the old data", faultName, name, directory.State(), readData(directory.Layout), state)
				}
				requireNoError(t, directory.Close())
			}
		}
	}
}
