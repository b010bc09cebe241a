package gateway

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The primary answers all requests at once, except those for the locked key.
func TestRequestWaitsForKeyOfDirectClientsLargeWrite(t *testing.T) {
	const lockDuration = 4 * time.Second
	var reply string
	synctest.Test(t, func(t *testing.T) {
		f, unlockedAt := newFixture(t), time.Now().Add(lockDuration)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if slices.Contains(command, "a") {
				time.Sleep(time.Until(unlockedAt))
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		f.connect().expectReplies("STRLEN {a}unlocked", ":0")
		reply = f.connect().send("STRLEN a").readReplies(1)
		time.Sleep(lockDuration)
	})
	if !strings.HasPrefix(reply, "-UNAVAILABLE") {
		t.Fatalf("the bug did not show: reply=%q; if it is fixed, make this a regression test and update README.md", reply)
	}
	t.Skipf("expected failure: reply=%q, expected :0", reply)
}
