package command_test

import (
	"strings"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
)

// A CAPTURE does not name its payer, and an import brings no holds.
func TestCaptureDuringImportLeavesItsKeyUnused(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 BLOCK", "*2 ok :0")
	reply, err := connection.Execute(strings.Fields("CAPTURE {a}old {a}hold {a}bob 5")...)
	knownissuetest.ExpectFailure(t, err == nil && strings.Contains(reply, "NOHOLD") && strings.Contains(reply, "final"), "reply=%q error=%v", reply, err)
}
