package skiptest

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEachSkipIsRecorded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "skipped")
	t.Setenv(LogVariable, path)
	for _, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			SkipUnsupported(t, "core_count=%d", 1)
			t.Error("the test continues after its skip")
		})
	}
	const expected = "TestEachSkipIsRecorded/first: core_count=1\nTestEachSkipIsRecorded/second: core_count=1\n"
	if actual, err := os.ReadFile(path); string(actual) != expected {
		t.Errorf("contents=%q, expected %q: %v", actual, expected, err)
	}
}
