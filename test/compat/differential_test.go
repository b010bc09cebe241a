//go:build compat

package compat

import (
	"flag"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command/commandtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the differential tests")
	seedCount = flag.Uint64("seed-count", 40, "number of seeds of TestInterpreterMatchesValkey")
)

const requestsPerSeed = 2000

// executeFunc sends one request and returns the encoded reply.
type executeFunc func(arguments ...string) (string, error)

// connectFunc opens a connection to the system under comparison.
type connectFunc func(t *testing.T, version resp.Version) executeFunc

func TestInterpreterMatchesValkey(t *testing.T) {
	connectToValkey := startValkey(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		store := commandtest.NewStore()
		store.IsPrecomputing = seed%2 == 0
		if reply := compareWithValkey(t, seed, connectToValkey, func(_ *testing.T, version resp.Version) executeFunc {
			return (&commandtest.Connection{Store: store, Version: version}).Execute
		}); reply != "" {
			t.Errorf("seed=%d: reply=%q reports a failover without a cluster", seed, reply)
		}
	}
}

// compareWithValkey sends the same requests to both systems, interleaved over a RESP2 and a RESP3 connection.
// It stops at a reply that reports a failover, after which the two states may rightly differ, and returns that reply.
func compareWithValkey(t *testing.T, seed uint64, connectToValkey, connectToCascade connectFunc) (failoverReply string) {
	t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
		type connectionPair struct {
			valkey, cascade executeFunc
			queued          [][]string
		}
		var pairs []*connectionPair
		for _, version := range []resp.Version{resp.Version2, resp.Version3} {
			pairs = append(pairs, &connectionPair{valkey: connectToValkey(t, version), cascade: connectToCascade(t, version)})
		}
		// Each call has a unique test name, and so its own keys.
		generator := newGenerator(seed, fmt.Sprintf("{%s}", t.Name()))
		for index := range requestsPerSeed {
			request, pair := generator.generateRequest(), pairs[generator.random.IntN(len(pairs))]
			expected, actual := mustExecute(t, pair.valkey, request...), mustExecute(t, pair.cascade, request...)
			if message, isError := strings.CutPrefix(actual, "-"); isError && devtest.IsFailoverError(message) {
				failoverReply = actual
				return
			}
			if normalizeReply(t, request, pair.queued, actual) != normalizeReply(t, request, pair.queued, expected) {
				t.Fatalf("request %d: %q\nqueued:  %q\ncascade: %q\nvalkey:  %q", index, request, pair.queued, actual, expected)
			}
			if expected == "+QUEUED\r\n" {
				pair.queued = append(pair.queued, request)
			} else if request[0] == "EXEC" || request[0] == "DISCARD" {
				pair.queued = nil
			}
		}
	})
	return failoverReply
}

func mustExecute(t *testing.T, execute executeFunc, request ...string) string {
	t.Helper()
	reply, err := execute(request...)
	if err != nil {
		t.Fatalf("request=%q: %v", request, err)
	}
	return reply
}

// normalizeReply sorts the replies whose order Valkey leaves unspecified.
func normalizeReply(t *testing.T, request []string, queued [][]string, reply string) string {
	header, items := splitAggregate(t, reply)
	if len(items) == 0 {
		return reply
	}
	switch request[0] {
	case "EXEC":
		for index := range min(len(items), len(queued)) {
			items[index] = normalizeReply(t, queued[index], nil, items[index])
		}
	case "HSCAN", "ZSCAN":
		equivalent := "HGETALL"
		if strings.HasPrefix(request[len(request)-1], "NO") {
			equivalent = "HKEYS"
		}
		items[1] = normalizeReply(t, []string{equivalent}, nil, items[1])
	case "HGETALL":
		var pairs []string
		for pair := range slices.Chunk(items, 2) {
			pairs = append(pairs, strings.Join(pair, ""))
		}
		items = slices.Sorted(slices.Values(pairs))
	case "HKEYS", "HVALS":
		slices.Sort(items)
	}
	return header + strings.Join(items, "")
}

// splitAggregate returns no items unless reply is an array or a map.
func splitAggregate(t *testing.T, reply string) (header string, items []string) {
	if reply[0] != '*' && reply[0] != '%' {
		return "", nil
	}
	header, body, _ := strings.Cut(reply, "\r\n")
	reader := resp.NewReader(strings.NewReader(body))
	for size := 0; size < len(body); {
		item, err := reader.ReadReply(nil)
		if err != nil {
			t.Fatalf("parse reply=%q: %v", reply, err)
		}
		items, size = append(items, string(item)), size+len(item)
	}
	return header, items
}

func newSocketConnector(network, address string) connectFunc {
	return func(t *testing.T, version resp.Version) executeFunc {
		connection, err := net.Dial(network, address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		reader := resp.NewReader(connection)
		execute := func(arguments ...string) (string, error) {
			var request resp.Writer
			request.WriteArray(len(arguments))
			for _, argument := range arguments {
				request.WriteBulkString(argument)
			}
			if _, err := connection.Write(request.Buffer); err != nil {
				return "", err
			}
			reply, err := reader.ReadReply(nil)
			return string(reply), err
		}
		mustExecute(t, execute, "HELLO", strconv.Itoa(int(version)))
		return execute
	}
}

func startValkey(t *testing.T) connectFunc {
	directory := t.TempDir()
	socketPath := filepath.Join(directory, "socket")
	server := exec.CommandContext(t.Context(), "valkey-server", "--port", "0", "--unixsocket", socketPath, "--save", "", "--dir", directory)
	if err := server.Start(); err != nil {
		t.Fatalf("start valkey-server (test/compat/run installs it): %v", err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // The error is the kill signal from t.Context.
	waitUntil(t, "valkey-server listens", func() bool {
		connection, err := net.Dial("unix", socketPath)
		return err == nil && connection.Close() == nil
	})
	return newSocketConnector("unix", socketPath)
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	const timeout, pollInterval = 60 * time.Second, 20 * time.Millisecond
	for deadline := time.Now().Add(timeout); !isTrue(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%v while waiting until %s", timeout, description)
		}
	}
}
