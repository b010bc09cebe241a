//go:build knownissues

package knownissues

import (
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/model/gtid"
)

func TestPaymentSucceedsBesideCraftedKeys(t *testing.T) {
	const keyCount = 64
	c := startFixture(t).dialPrimary()
	// These have one XXH3 hash: the first word cancels that of the default secret.
	formatKey := func(index int) string {
		return fmt.Sprintf("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe%08d{tag}payment:key", index)
	}
	var command strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&command, " %s 1", formatKey(index))
	}
	c.expectReply("OK", "MSET {tag}from 2 {tag}to 0"+command.String())
	// A range is read from storage, and so waits until the primary has applied the keys.
	c.expectReply("[]", "HGETALL {tag}absent")
	if reply := c.sendCommand("TRANSFER {tag}control {tag}from {tag}to 1"); c.sendCommand("GET {tag}to") != "1" {
		t.Fatalf("a payment with another hash got reply=%q", reply)
	}
	reply := c.sendCommand("TRANSFER " + formatKey(keyCount) + " {tag}from {tag}to 1")
	expectFailure(t, strings.HasPrefix(reply, "UNCERTAIN cause=ioerr ") || strings.Contains(reply, "same hash"), "the payment got reply=%q", reply)
}

// Shards that were created before format version 3 all started at epoch 1, and a token names no cluster.
func TestOldClusterRefusesEarlyTokenOfAnother(t *testing.T) {
	history := gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 100})
	foreign, err := gtid.ParseToken("0:1:50")
	requireNoError(t, err)
	expectFailure(t, history.MayContain(foreign.GTID), "token=%s of another cluster matches gtid_set=%s", foreign, history)
}
