// Package crashtest lets a test examine the disk that a crash would leave
// before each file system operation.
package crashtest

import (
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Wrap returns disk, which must be crashable, as a file system that calls check
// before each write operation: with only the synced data, with a random half
// of the unsynced blocks and directory entries, and with all of them.
func Wrap(disk *vfs.MemFS, random *rand.Rand, check func(crashed *vfs.MemFS)) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 100} {
				check(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	}))
}
