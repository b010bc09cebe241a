// Package knownissuetest marks the tests of the README's known issues as expected failures.
package knownissuetest

import (
	"fmt"
	"testing"
)

// ExpectFailure ends a test: it skips the test if hasBug, and fails it otherwise.
// hasBug must describe the bug's exact symptom, so that no other error counts as it.
func ExpectFailure(t *testing.T, hasBug bool, format string, arguments ...any) {
	t.Helper()
	observation := fmt.Sprintf(format, arguments...)
	if !hasBug {
		t.Fatalf("the bug did not show: %s; if it is fixed, make this a regression test and update the README's known issues", observation)
	}
	t.Skipf("expected failure: %s", observation)
}
