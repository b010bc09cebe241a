package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/control/nodeapi"
)

func TestSpaceLevelDoesNotOscillateAtAThreshold(t *testing.T) {
	const size = 100_000
	level := nodeapi.SpaceOK
	for _, step := range []struct {
		availableSize uint64
		expected      nodeapi.SpaceState
	}{
		{20_001, nodeapi.SpaceOK}, {20_000, nodeapi.SpaceLow}, {20_100, nodeapi.SpaceLow},
		{5_001, nodeapi.SpaceLow}, {5_000, nodeapi.SpaceFull}, {5_100, nodeapi.SpaceFull},
		{6_000, nodeapi.SpaceLow}, {22_000, nodeapi.SpaceOK},
	} {
		if level = classifySpace(vfs.DiskUsage{AvailBytes: step.availableSize, UsedBytes: size - step.availableSize}, 0, level); level != step.expected {
			t.Errorf("classifySpace() = %s with available_size=%d; expected %s", level, step.availableSize, step.expected)
		}
	}
}
