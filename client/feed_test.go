package client

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// readFirstLines follows the feed of the token's shard until its first batch or error.
func readFirstLines(t *testing.T, client *Client, tokenText string) (lines []string, err error) {
	after, err := ParseToken(tokenText)
	if err != nil {
		t.Fatal(err)
	}
	for lines, err = range client.ChangeLines(t.Context(), after.Shard, ChangeOptions{After: &after, Follow: true}) {
		break
	}
	return lines, err
}

func TestFeedOfAnnouncedShardWaitsForRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, cluster := connectToFake(t, Options{}, func(string, []string) string { return "*3\r\n+1:1:2\r\n+1:1:2\r\n*1\r\n+line\r\n" })
		if _, err := readFirstLines(t, client, "7:1:1"); err == nil || !strings.Contains(err.Error(), "it owns no slots") {
			t.Errorf("error=%v for an unknown shard, expected that it owns no slots", err)
		}
		time.AfterFunc(time.Second, func() { cluster.AnnounceSplit(0, 1) })
		time.AfterFunc(20*time.Second, func() { cluster.Fork(1, hashslot.Ranges{{First: 0, Last: 9}}) })
		if lines, err := readFirstLines(t, client, "1:1:1"); err != nil || len(lines) != 1 {
			t.Errorf("lines=%q error=%v, expected the child's line", lines, err)
		}
	})
}

func TestFeedWaitsForReplicaThatMayRetainItsToken(t *testing.T) {
	const retryTimeout = 2 * time.Second
	for downtime, expected := range map[time.Duration]error{time.Second: nil, time.Hour: ErrPurged} {
		synctest.Test(t, func(t *testing.T) {
			restartedAt := time.Now().Add(downtime)
			client, _ := connectToFake(t, Options{RetryTimeout: retryTimeout}, func(address string, command []string) string {
				switch {
				case address != "voter3:1":
					return "-PURGED the token is older than the retained log\r\n"
				case time.Now().Before(restartedAt):
					return routingtest.CloseConnection
				default:
					return "*3\r\n+0:1:2\r\n+0:1:2\r\n*1\r\n+line\r\n"
				}
			})
			if _, err := readFirstLines(t, client, "0:1:1"); !errors.Is(err, expected) || err != nil && !strings.Contains(err.Error(), "voter3:1") {
				t.Errorf("downtime=%v: error=%v, expected %v with the silent replica's address", downtime, err, expected)
			}
		})
	}
}
