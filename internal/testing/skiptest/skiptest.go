// Package skiptest records the tests that a machine cannot run, since go test hides skips without -v.
package skiptest

import (
	"errors"
	"fmt"
	"os"
	"testing"
)

// LogVariable names the file to which SkipUnsupported appends a line for each test.
const LogVariable = "CASCADE_TEST_SKIP_LOG"

// SkipUnsupported skips a test because the machine lacks what the message describes.
func SkipUnsupported(t testing.TB, format string, arguments ...any) {
	t.Helper()
	reason := fmt.Sprintf(format, arguments...)
	if path := os.Getenv(LogVariable); path != "" {
		if err := appendLine(path, t.Name()+": "+reason); err != nil {
			t.Fatalf("record the skip with reason=%q: %v", reason, err)
		}
	}
	t.Skip(reason)
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}
