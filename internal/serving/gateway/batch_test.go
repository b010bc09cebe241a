package gateway

import (
	"strings"
	"testing"
	"time"
)

// The shard recovers around the timeout of the first request, where either the stream or the periodic check ends it.
func TestPipelineExecutesNoWriteAfterFailedOne(t *testing.T) {
	for name, parts := range map[string][]string{
		"two parts":       {"INCR a", "INCR a"},
		"range read":      {"INCR a;ZRANGE {a}set 0 -1;INCR a"},
		"recorded read":   {"GET a;INCR a", "INCR a"},
		"unread requests": {repeatRequest("INCR a", 3*maxUnfinishedCount)},
	} {
		t.Run(name, func(t *testing.T) {
			requestCount, failedRunCount := strings.Count(strings.Join(parts, ";"), ";")+1, 0
			for offset := -timeoutCheckInterval; offset <= 2*timeoutCheckInterval; offset += timeoutCheckInterval / 4 {
				runGateway(t, Options{}, func(f *fixture) {
					client := f.connect()
					client.expectReplies("ZRANGE {a}set 0 -1;SET a 0", "*0 +OK")
					time.Sleep(time.Second + time.Millisecond)
					f.startOutage()
					time.AfterFunc(DefaultRequestTimeout+offset, func() { f.injectFaults(""); f.Publish("voter2:1") })
					for _, part := range parts {
						client.send(part)
						time.Sleep(burstDuration / 2)
					}
					replies := client.readReplies(requestCount)
					if _, later, hasFailed := strings.Cut(replies, "-UNAVAILABLE"); hasFailed {
						if failedRunCount++; strings.Contains(later, " :") {
							f.t.Errorf("offset=%v: a write executed after a failed request; the replies end with %q", offset, later[max(0, len(later)-100):])
						}
					}
					time.Sleep(burstDuration)
					client.expectReplies("SET a 0", "+OK")
				})
			}
			if failedRunCount == 0 {
				t.Error("no request timed out")
			}
		})
	}
}

// The gateway reads the parts of a long pipeline before and after the shard's recovery.
func TestRecoveryExecutesNoRestOfRefusedBacklog(t *testing.T) {
	const partCount, backlogLength = 8, 2 * maxUnfinishedCount
	runGateway(t, Options{}, func(f *fixture) {
		f.startOutage()
		client := f.connect().send(repeatRequest("INCR a", backlogLength))
		time.Sleep(DefaultRequestTimeout + 2*timeoutCheckInterval)
		f.injectFaults("")
		for range partCount {
			client.send("INCR a")
			time.Sleep(burstDuration / 2)
		}
		if count := strings.Count(client.readReplies(backlogLength+partCount), "-UNAVAILABLE"); count != backlogLength+partCount {
			t.Errorf("refusal_count=%d, expected %d", count, backlogLength+partCount)
		}
		time.Sleep(burstDuration)
		client.expectReplies("INCR a", ":1")
	})
}

func TestRefusalOfBacklogEndsForClientThatNeverPauses(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.startOutage()
		client := f.connect()
		client.expectReplies(repeatRequest("INCR a", 2*maxUnfinishedCount), "-UNAVAILABLE")
		f.injectFaults("")
		for end := time.Now().Add(backlogRefusalDuration); time.Now().Before(end); time.Sleep(burstDuration / 2) {
			client.send("GET a").readReplies(1)
		}
		client.expectReplies("INCR a", ":1")
	})
}
