package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// The tests in this file show the README's known issues, and are expected to fail.

func TestReplicaReadLeavesSilentReplicaAfterResponseTimeout(t *testing.T) {
	const responseTimeout, tolerance = 5 * time.Second, 100 * time.Millisecond
	var err error
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		client, _ := connectToFake(t, Options{ResponseTimeout: responseTimeout}, func(_ string, command []string) string {
			if command[0] == "GET" {
				return routingtest.StaySilent
			}
			return "+OK\r\n"
		})
		startedAt := time.Now()
		err = client.ReadAfterOn(t.Context(), "reader1:1", Token{}, "GET", "key").Error()
		elapsed = time.Since(startedAt)
	})
	if elapsed > responseTimeout+2*time.Second+tolerance {
		t.Fatalf("error=%v came after elapsed=%s, which exceeds the known delay of 2s", err, elapsed)
	}
	knownissuetest.ExpectFailure(t, errors.Is(err, errSilent) && elapsed > responseTimeout+tolerance, "error=%v came after elapsed=%s, expected %s", err, elapsed, responseTimeout)
}
