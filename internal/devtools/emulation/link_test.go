package emulation

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"

	"example.com/cascade/internal/model/config"
)

var (
	voterA = config.Process{ID: "voter-a", Host: "a1", Zone: "a", Region: "home"}
	otherA = config.Process{ID: "other-a", Host: "a2", Zone: "a", Region: "home"}
	voterB = config.Process{ID: "voter-b", Host: "b1", Zone: "b", Region: "home"}
	relay  = config.Process{ID: "relay", Host: "e1", Zone: "e", Region: "east"}
	reader = config.Process{ID: "reader", Host: "w1", Zone: "w", Region: "west"}

	testGeography = Geography{
		ZoneDelay:   500 * time.Microsecond,
		RegionLinks: map[string]Link{"east": {Delay: 35 * time.Millisecond}, "west": {Delay: 70 * time.Millisecond}},
	}
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openEnvironment(t testing.TB, conditions Conditions) *Environment {
	environment, err := Open(t.TempDir())
	requireNoError(t, err)
	requireNoError(t, environment.Publish(conditions))
	return environment
}

// connect returns the dialing end of an emulated connection, and the plain accepting end.
func connect(t testing.TB, environment *Environment, source, target config.Process) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	dialed, err = environment.Dial(t.Context(), source, target, listener.Addr().String())
	requireNoError(t, err)
	accepted, err = listener.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { _ = errors.Join(dialed.Close(), accepted.Close()) })
	return dialed, accepted
}

func TestResolvePath(t *testing.T) {
	conditions := Conditions{
		Geography: testGeography,
		Links: []Rule{
			{From: Selectors{"e"}, Link: Link{Delay: time.Millisecond, BytesPerSecond: 200}},
			{From: Selectors{"relay"}, To: Selectors{"west"}, IsOneWay: true, Link: Link{BytesPerSecond: 100}},
		},
		Partitions: []Rule{{From: Selectors{"a"}, To: Selectors{"b1"}, IsOneWay: true}},
	}
	testCases := []struct {
		name             string
		sender, receiver config.Process
		expected         pathState
	}{
		{"same zone", voterA, otherA, pathState{}},
		{"one-way partition", voterA, voterB, pathState{Link: Link{Delay: 500 * time.Microsecond}, isBlocked: true}},
		{"reverse of a one-way partition", voterB, voterA, pathState{Link: Link{Delay: 500 * time.Microsecond}}},
		{"distant region", reader, voterA, pathState{Link: Link{Delay: 70 * time.Millisecond}}},
		{"rule adds to the geography", voterA, relay, pathState{Link: Link{Delay: 36 * time.Millisecond, BytesPerSecond: 200}}},
		{"lowest bandwidth wins", relay, reader, pathState{Link: Link{Delay: 71 * time.Millisecond, BytesPerSecond: 100}, bandwidthRuleIndex: 1}},
		{"a process reaches itself", relay, relay, pathState{}},
	}
	for _, testCase := range testCases {
		if actual := conditions.resolvePath(testCase.sender, testCase.receiver); actual != testCase.expected {
			t.Errorf("%s: resolvePath = %+v; expected %+v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestConnectionImplementsNetConn(t *testing.T) {
	environment := openEnvironment(t, Conditions{Geography: testGeography})
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		dialed, accepted := connect(t, environment, voterA, otherA)
		return dialed, accepted, func() { _ = errors.Join(dialed.Close(), accepted.Close()) }, nil
	})
}

// TestDelayLineTiming runs on a fake clock, so its durations are exact.
func TestDelayLineTiming(t *testing.T) {
	testCases := []struct {
		name     string
		link     Link
		expected time.Duration
	}{
		{"delay", Link{}, 70 * time.Millisecond},
		{"bandwidth", Link{BytesPerSecond: 4 << 20}, 2070 * time.Millisecond},
	}
	for _, testCase := range testCases {
		environment := openEnvironment(t, Conditions{Geography: testGeography, Links: []Rule{{From: Selectors{"west"}, Link: testCase.link}}})
		synctest.Test(t, func(t *testing.T) {
			line, startTime := newDelayLine(environment, voterA, reader), time.Now()
			go func() {
				_, _ = line.Write(make([]byte, 8<<20))
				line.end(io.EOF)
			}()
			size, err := io.Copy(io.Discard, line)
			if elapsed := time.Since(startTime).Round(time.Millisecond); size != 8<<20 || err != nil || elapsed != testCase.expected {
				t.Errorf("%s: received size=%d in %s with error %v; expected 8 MiB in %s", testCase.name, size, elapsed, err, testCase.expected)
			}
		})
	}
}

func TestLossAndJitterKeepTheStreamIntact(t *testing.T) {
	link := Link{Delay: time.Millisecond, Jitter: 3 * time.Millisecond, LossPercent: 1}
	dialed, accepted := connect(t, openEnvironment(t, Conditions{Links: []Rule{{From: Selectors{"a"}, Link: link}}}), voterA, voterB)
	expected := make([]byte, 1<<20)
	_, _ = rand.Read(expected)
	go func() {
		for chunk := range slices.Chunk(expected, 1000) {
			_, _ = dialed.Write(chunk)
		}
		_ = dialed.Close()
	}()
	if actual, err := io.ReadAll(accepted); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("received size=%d with error %v; expected the %d bytes sent", len(actual), err, len(expected))
	}
}

func TestOneWayPartitionIsSilentUntilHealed(t *testing.T) {
	environment := openEnvironment(t, Conditions{})
	dialed, accepted := connect(t, environment, voterA, voterB)
	requireNoError(t, environment.Publish(Conditions{Partitions: []Rule{{From: Selectors{"a"}, IsOneWay: true}}}))

	_, err := accepted.Write([]byte("y"))
	requireNoError(t, err)
	_, err = dialed.Read(make([]byte, 1))
	requireNoError(t, err)

	_, err = dialed.Write([]byte("x"))
	requireNoError(t, errors.Join(err, dialed.Close(), accepted.SetReadDeadline(time.Now().Add(50*time.Millisecond))))
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read during the partition returned %v; expected neither data nor a close", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := environment.Dial(ctx, voterB, voterA, accepted.LocalAddr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("dial during the partition returned %v; expected a timeout", err)
	}

	requireNoError(t, errors.Join(environment.Publish(Conditions{}), accepted.SetReadDeadline(time.Time{})))
	if actual, err := io.ReadAll(accepted); string(actual) != "x" || err != nil {
		t.Errorf("read after healing returned %q, %v; expected x, then the close", actual, err)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, target := range []config.Process{otherA, voterB, relay, reader} {
		b.Run("zone="+target.Zone, func(b *testing.B) {
			dialed, accepted := connect(b, openEnvironment(b, Conditions{Geography: testGeography}), voterA, target)
			go func() { _, _ = io.Copy(accepted, struct{ io.Reader }{accepted}) }()
			var durations []time.Duration
			message := make([]byte, 1)
			for b.Loop() {
				startTime := time.Now()
				_, writeErr := dialed.Write(message)
				_, readErr := dialed.Read(message)
				requireNoError(b, errors.Join(writeErr, readErr))
				durations = append(durations, time.Since(startTime))
			}
			slices.Sort(durations)
			for _, percentile := range []int{50, 99} {
				b.ReportMetric(durations[len(durations)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
			}
		})
	}
}

// BenchmarkStream reports the CPU time of both ends and of the emulation together.
func BenchmarkStream(b *testing.B) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, target := range []config.Process{voterB, reader} {
		b.Run("zone="+target.Zone, func(b *testing.B) {
			dialed, accepted := connect(b, openEnvironment(b, Conditions{Geography: testGeography}), voterA, target)
			message := make([]byte, 64<<10)
			go func() {
				for err := error(nil); err == nil; {
					_, err = accepted.Write(message)
				}
			}()
			buffer, startCPUTime := make([]byte, len(message)), readCPUTime()
			b.SetBytes(int64(len(message)))
			for b.Loop() {
				_, err := io.ReadFull(dialed, buffer)
				requireNoError(b, err)
			}
			b.ReportMetric((readCPUTime()-startCPUTime).Seconds()/float64(b.N*len(message))*60e6, "cores-at-60MB/s")
		})
	}
}
