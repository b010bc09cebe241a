package command_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
)

type endedRetryPeriod struct{}

func (endedRetryPeriod) IsOpen(gtid.Epoch, time.Time) bool { return false }

// listKeysOfBucket returns count other keys whose markers share the bucket of key's.
func listKeysOfBucket(key string, count int) (keys []string) {
	const bucketCount = 1 << 12
	for index := 0; len(keys) < count; index++ {
		if other := key + strconv.Itoa(index); xxh3.HashString(other)%bucketCount == xxh3.HashString(key)%bucketCount {
			keys = append(keys, other)
		}
	}
	return keys
}

func TestBoundsOfMarkersForgetNoWatchedKey(t *testing.T) {
	for name, testCase := range map[string]struct {
		spaceError    error
		laterKeyCount int
	}{
		"full disk":   {spaceError: errors.New("full")},
		"full bucket": {laterKeyCount: 200},
	} {
		t.Run(name, func(t *testing.T) {
			connection := newConnection()
			connection.GuardPooledWatches(endedRetryPeriod{})
			settings := command.Settings{PromotedAt: time.Now(), PromotionFormatVersion: shard.FormatVersion4}
			settings.CheckSpace = func() error { return testCase.spaceError }
			connection.Store.Configure(settings)
			expectReply(t, connection, "WATCH {a}", "+OK")
			for _, key := range listKeysOfBucket("{a}", testCase.laterKeyCount) {
				expectReply(t, connection, "WATCH "+key, "+OK")
			}
			expectReply(t, connection, "UNWATCH", "+OK")
			settings.CheckSpace = nil
			connection.Store.Configure(settings)
			connection.Store.Next.Epoch++
			for _, request := range []string{"INCR {a}first", "INCR {a}"} {
				expectReply(t, connection, "MULTI", "+OK")
				expectReply(t, connection, request, "+QUEUED")
				expectReply(t, connection, "EXEC", "-UNCERTAIN ...")
			}
		})
	}
}
