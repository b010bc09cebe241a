package fsutil

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/testing/skiptest"
)

// mountImage returns the path of a directory that script has prepared as $1/data, from the empty image $0. It skips the test if that fails.
func mountImage(t *testing.T, script string) string {
	image, mountPoint := filepath.Join(t.TempDir(), "image"), t.TempDir()
	holder := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", `(truncate --size 400M "$0" && `+script+`) >&2 && echo && exec sleep 600`, image, mountPoint)
	output, err := holder.StdoutPipe()
	if err == nil {
		err = holder.Start()
	}
	if err == nil {
		t.Cleanup(func() { _ = holder.Wait() })
		_, err = output.Read(make([]byte, 1))
	}
	if err != nil {
		skiptest.SkipUnsupported(t, "this machine cannot run script=%q: %v", script, err)
	}
	return fmt.Sprintf("/proc/%d/root%s/data", holder.Process.Pid, mountPoint)
}

func TestMeasureSpaceShowsQuotas(t *testing.T) {
	const quotaSize, fileSize, maxOverheadSize = 32 << 20, 8 << 20, 1 << 20
	for limit, script := range map[string]string{
		"the btrfs quota":        `mkfs.btrfs "$0" && mount "$0" "$1" && btrfs quota enable "$1" && btrfs subvolume create "$1/data" && btrfs qgroup limit 32M "$1/data"`,
		"the user's disk quota":  `mkfs.ext4 -O quota "$0" && mount -o usrquota "$0" "$1" && mkdir "$1/data" && setquota -u 0 0 32M 0 0 "$1"`,
		"the group's disk quota": `mkfs.ext4 -O quota "$0" && mount -o grpquota "$0" "$1" && mkdir "$1/data" && setquota -g 0 32M 64M 0 0 "$1"`,
	} {
		t.Run(limit, func(t *testing.T) {
			directory := mountImage(t, script)
			if err := os.WriteFile(filepath.Join(directory, "file"), make([]byte, fileSize), 0o600); err != nil {
				t.Fatal(err)
			}
			space, err := MeasureSpace(vfs.Default, directory)
			if err != nil || space.Limit != limit || space.GetSize() != quotaSize || space.UsedBytes < fileSize || space.UsedBytes > fileSize+maxOverheadSize {
				t.Errorf("space=%+v with error %v, expected size=%d and used_size=%d", space, err, quotaSize, fileSize)
			}
		})
	}
}
