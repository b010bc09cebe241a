// Package devtest starts dev clusters for tests.
package devtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/errorcode"
)

const (
	// BinaryVariable names a prebuilt binary to use instead of building one.
	BinaryVariable = "CASCADE_TEST_BINARY"
	// KeepVariable set to any value keeps the directory of a failed test's cluster.
	KeepVariable = "CASCADE_TEST_KEEP"

	startTimeout = 2 * time.Minute
)

var failurePattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){1,60}`)

// buildBinary links the binary into Go's build cache, where all test packages
// share it. A test under the race detector gets a binary with the detector too.
var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return path, nil
	}
	arguments := []string{"run", "-exec", "echo"}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	arguments = append(arguments, "example.com/cascade/cmd/cascade")
	// The first run links in a temporary directory and fills the cache. The second prints the cached path.
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	path, err := exec.Command("go", arguments...).Output()
	return strings.TrimSpace(string(path)), err
})

// BuildBinary returns the path of the cascade binary, built from this checkout once.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start starts a healthy cluster on free ports, in a temporary directory unless
// options name one, and stops it when the test ends. A panic or data race in any
// process fails the test, and a failed test prints the end of each log.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	if options.Directory == "" {
		options.Directory = createDirectory(t)
	}
	t.Cleanup(func() { checkLogs(t, options.Directory) })
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return cluster
}

// Prepare writes the files of a cluster for a later Start. Unlike `cascade dev --prepare`, it keeps the ports reserved.
func Prepare(t testing.TB, options devcluster.Options) *config.Cluster {
	t.Helper()
	cluster, err := devcluster.Prepare(options)
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// IsFailoverError reports whether a change of primary can cause the error reply with message.
// A stall of the test's host can change the primary at any time.
func IsFailoverError(message string) bool {
	outcome := errorcode.Parse(message).Outcome()
	return outcome == errorcode.OutcomeRetryable || outcome == errorcode.OutcomeUnknown
}

func createDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("", "cascade-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() && os.Getenv(KeepVariable) != "" {
			t.Logf("kept the cluster's directory=%s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

func checkLogs(t testing.TB, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*.log"))
	for _, path := range paths {
		contents, _ := os.ReadFile(path)
		if failure := failurePattern.Find(contents); failure != nil {
			t.Errorf("%s:\n%s", filepath.Base(path), failure)
		}
	}
	if t.Failed() {
		for _, path := range paths {
			t.Logf("end of %s:\n%s", filepath.Base(path), devcluster.Process{LogPath: path}.ReadLogTail(12))
		}
	}
}
