package command_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cascade/internal/serving/command/commandtest"
)

// execute returns the reply on one line, without the lengths of bulk strings.
func execute(t testing.TB, connection *commandtest.Connection, arguments ...string) string {
	t.Helper()
	reply, err := connection.Execute(arguments...)
	if err != nil {
		t.Fatalf("Execute(%.80q): %v", arguments, err)
	}
	var words []string
	for line := range strings.SplitSeq(strings.TrimSuffix(reply, "\r\n"), "\r\n") {
		switch {
		case line == "":
			words = append(words, `""`)
		case line == "$-1":
			words = append(words, "nil")
		case line[0] != '$':
			words = append(words, line)
		}
	}
	return strings.Join(words, " ")
}

// expectReply compares the whole reply, or its start if expected ends with "...".
func expectReply(t testing.TB, connection *commandtest.Connection, request, expected string) {
	t.Helper()
	actual := execute(t, connection, strings.Fields(request)...)
	prefix, isPrefix := strings.CutSuffix(expected, "...")
	if actual != expected && (!isPrefix || !strings.HasPrefix(actual, prefix)) {
		t.Errorf("%.200s\n  actual:   %.200s\n  expected: %.200s", request, actual, expected)
	}
}

func newConnection() *commandtest.Connection {
	return &commandtest.Connection{Store: commandtest.NewStore()}
}

// TestScripts runs testdata/*.txt, whose lines are "request -> reply". A request
// that starts with "other:" is sent on a second connection, and one that starts
// with "payments:" on a connection with that role.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("list scripts: paths=%v error=%v", paths, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { runScript(t, path, false) })
		t.Run(filepath.Base(path)+" precomputed", func(t *testing.T) { runScript(t, path, true) })
	}
}

func runScript(t *testing.T, path string, isPrecomputing bool) {
	script, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	first := newConnection()
	first.Store.IsPrecomputing = isPrecomputing
	other := &commandtest.Connection{Store: first.Store}
	restricted := &commandtest.Connection{Store: first.Store, HasPaymentsRole: true}
	for line := range strings.SplitSeq(string(script), "\n") {
		if line == "" || line[0] == '#' {
			continue
		}
		request, expected, _ := strings.Cut(line, " -> ")
		if request, isOther := strings.CutPrefix(request, "other:"); isOther {
			expectReply(t, other, request, expected)
		} else if request, isRestricted := strings.CutPrefix(request, "payments:"); isRestricted {
			expectReply(t, restricted, request, expected)
		} else {
			expectReply(t, first, request, expected)
		}
	}
}
