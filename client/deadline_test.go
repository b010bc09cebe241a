package client

import (
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestWritePassedToReadRenewsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
			var deadline int64
			return func(_ string, command []string) string {
				switch now := time.Now().UnixMicro(); {
				case command[0] == "CASCADE.DEADLINE":
					deadline, _ = strconv.ParseInt(command[1], 10, 64)
					return fmt.Sprintf(":%d\r\n", now)
				case command[0] == "HELLO":
					return "%1\r\n+proto\r\n:3\r\n"
				case command[0] == "TRANSFER":
					return okReply
				case command[0] == "SET" && deadline != 0 && now >= deadline:
					return "-TRYAGAIN the deadline has passed\r\n"
				default:
					return ":0\r\n"
				}
			}
		})
		client, err := Connect(t.Context(), Options{Addresses: []string{"voter1:1"}, Dial: cluster.Dial, ConnectionCount: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // Runs valkey-go's remaining timers on the fake clock.
		defer client.Close()
		if _, err := client.Transfer(t.Context(), testPayment); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if err := client.Read(t.Context(), "SET", "x", "1").Error(); err != nil {
			t.Error(err)
		}
	})
}
