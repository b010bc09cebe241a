package network

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDescriptorTableGrowsInAdvance(t *testing.T) {
	const connectionCount = 5000
	GrowDescriptorTable(connectionCount)
	var limit unix.Rlimit
	status, err := os.ReadFile("/proc/self/status")
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		t.Fatalf("read the process's status and limit: %v", err)
	}
	size, _ := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	if size < min(connectionCount, limit.Cur) {
		t.Errorf("table size=%d, expected at least %d", size, min(connectionCount, limit.Cur))
	}
}
