package fsutil

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestApplyQuota(t *testing.T) {
	for name, test := range map[string]struct{ maxSize, usedSize, expectedSize, expectedAvailableSize uint64 }{
		"no quota":              {0, 10, 1000, 400},
		"tighter quota":         {100, 30, 100, 70},
		"exceeded quota":        {100, 130, 100, 0},
		"tighter disk":          {500, 10, 500, 400},
		"quota beyond the disk": {5000, 4900, 1000, 100},
	} {
		space := Space{DiskUsage: vfs.DiskUsage{TotalBytes: 1000, UsedBytes: 600, AvailBytes: 400}}
		if space.applyQuota("quota", test.maxSize, test.usedSize); space.GetSize() != test.expectedSize || space.AvailBytes != test.expectedAvailableSize {
			t.Errorf("%s: space=%+v, expected %+v", name, space, test)
		}
	}
}
