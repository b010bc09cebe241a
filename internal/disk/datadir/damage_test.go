package datadir

import (
	"errors"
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

func TestDamageToOneSectorOfTheIdentityLosesNothing(t *testing.T) {
	memory := vfs.NewMem()
	options := newOptions(memory)
	createUsedDirectory(t, options)
	identityPath := path.Join(options.Path, identityName)
	// Each start must repair one copy, or the damage to the next loses both.
	for index, offset := range []int64{0, blockSize, 0, blockSize, 0} {
		if options.FS = memory; index < 2 {
			options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
				if operation.Path == identityPath && isRead && operation.Offset == offset {
					return syscall.EIO
				}
				return nil
			}))
		} else {
			file, err := memory.OpenReadWrite(identityPath, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte("garbage"), offset)
			requireNoError(t, errors.Join(err, file.Close()))
		}
		directory := openDirectory(t, options)
		if directory.State() != savedState || readData(directory.Layout) != "old,old" {
			t.Fatalf("after fault=%d: state=%+v data=%q, expected %+v and the old data", index, directory.State(), readData(directory.Layout), savedState)
		}
		requireNoError(t, directory.Close())
	}
}
