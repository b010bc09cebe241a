package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing/routingtest"
)

// slowSocket delivers 100 KB a second.
type slowSocket struct{ net.Conn }

func (s slowSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer[:min(len(buffer), 10_000)])
	time.Sleep(time.Duration(count) * 10 * time.Microsecond)
	return count, err
}

func TestFeedPassesSlowLineAndLeavesSilentReplica(t *testing.T) {
	line := strings.Repeat("x", 2_000_000)
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		cluster := routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
			return func(_ string, command []string) string {
				switch {
				case command[0] == "HELLO":
					return "%1\r\n+proto\r\n:3\r\n"
				case command[0] != "CASCADE.CHANGES":
					return ":0\r\n"
				case command[len(command)-2] == "COUNT":
					return "*3\r\n+0:1:1\r\n+0:1:2\r\n*0\r\n"
				case requestCount.Add(1) == 1:
					return routingtest.StaySilent
				}
				return fmt.Sprintf("*3\r\n+0:1:2\r\n+0:1:2\r\n*1\r\n$%d\r\n%s\r\n", len(line), line)
			}
		})
		reader, err := Connect(t.Context(), Options{Addresses: []string{"voter1:1"}, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := cluster.Dial(ctx, address)
			return slowSocket{socket}, err
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // Runs valkey-go's remaining timers on the fake clock.
		defer reader.Close()
		after, err := ParseToken("0:1:1")
		if err != nil {
			t.Fatal(err)
		}
		startedAt, lineCount := time.Now(), 0
		for lines, err := range reader.ChangeLines(t.Context(), 0, ChangeOptions{After: &after}) {
			if err != nil {
				t.Fatal(err)
			}
			lineCount += len(lines)
		}
		if elapsed := time.Since(startedAt); lineCount != 1 || requestCount.Load() != 2 || elapsed > 27*time.Second {
			t.Errorf("line_count=%d and request_count=%d after elapsed=%s, expected 1 and 2 within 27s", lineCount, requestCount.Load(), elapsed)
		}
	})
}

func TestReplicaReadPassesSlowReplyAndLeavesSilentReplica(t *testing.T) {
	const maxSilence = 7100 * time.Millisecond
	value := strings.Repeat("x", 2_000_000)
	synctest.Test(t, func(t *testing.T) {
		cluster := routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
			return func(_ string, command []string) string {
				switch {
				case command[0] == "HELLO":
					return "%1\r\n+proto\r\n:3\r\n"
				case command[0] != "GET":
					return ":0\r\n"
				case command[1] == "silent":
					return routingtest.StaySilent
				}
				return fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
			}
		})
		var dialCount atomic.Int32
		reader, err := Connect(t.Context(), Options{Addresses: []string{"voter1:1"}, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == "reader1:1" {
				dialCount.Add(1)
			}
			socket, err := cluster.Dial(ctx, address)
			return slowSocket{socket}, err
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // Runs valkey-go's remaining timers on the fake clock.
		defer reader.Close()
		expectValue := func() {
			if actual, err := reader.ReadAfterOn(t.Context(), "reader1:1", Token{}, "GET", "slow").ToString(); actual != value {
				t.Errorf("the read got size=%d error=%v, expected size=%d", len(actual), err, len(value))
			}
		}
		expectValue()
		initialDialCount := dialCount.Load()
		time.Sleep(time.Minute)
		if expectValue(); dialCount.Load() != initialDialCount {
			t.Errorf("dial_count=%d, expected the idle connection to stay open", dialCount.Load())
		}
		startedAt := time.Now()
		if err := reader.ReadAfterOn(t.Context(), "reader1:1", Token{}, "GET", "silent").Error(); !errors.Is(err, errSilent) || time.Since(startedAt) > maxSilence {
			t.Errorf("the silent replica gave error=%v after elapsed=%v, expected one within %v", err, time.Since(startedAt), maxSilence)
		}
		expectValue()
	})
}
