package client

import (
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestCloseOutlastsLeaseOfUnansweredWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writeDeadline atomic.Int64
		cluster := routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
			var deadline int64
			return func(_ string, command []string) string {
				switch command[0] {
				case "CASCADE.DEADLINE":
					deadline, _ = strconv.ParseInt(command[1], 10, 64)
					return fmt.Sprintf(":%d\r\n", time.Now().UnixMicro())
				case "HELLO":
					return "%1\r\n+proto\r\n:3\r\n"
				case "IDEMPOTENT":
					writeDeadline.Store(deadline)
					return routingtest.StaySilent
				}
				return ":0\r\n"
			}
		})
		client, err := Connect(t.Context(), Options{Addresses: []string{"voter1:1"}, Dial: cluster.Dial})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // Runs the remaining timers on the fake clock.
		go func() {
			if reply, _ := client.Write(t.Context(), "SET", "key", "late"); !errors.Is(reply.Error(), ErrUncertain) {
				t.Errorf("Write returned error=%v, expected ErrUncertain", reply.Error())
			}
		}()
		synctest.Wait()
		client.Close()
		if deadline, now := writeDeadline.Load(), time.Now().UnixMicro(); deadline == 0 || now < deadline {
			t.Errorf("Close returned at time_us=%d, but the write may execute until deadline_us=%d", now, deadline)
		}
	})
}

func TestReplicaReadAfterCloseReturnsErrClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := connectToFake(t, Options{}, func(string, []string) string { return "+OK\r\n" })
		if err := client.ReadAfter(t.Context(), Token{}, "GET", "key").Error(); err != nil {
			t.Fatal(err)
		}
		client.Close()
		synctest.Wait()
		for _, reply := range []Reply{client.ReadAfter(t.Context(), Token{}, "GET", "key"), client.ReadAfterOn(t.Context(), "voter1:1", Token{}, "GET", "key")} {
			if !errors.Is(reply.Error(), ErrClosed) {
				t.Errorf("a read got error=%v, expected ErrClosed", reply.Error())
			}
		}
	})
}
