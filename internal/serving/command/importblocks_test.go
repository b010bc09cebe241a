package command_test

import (
	"errors"
	"strings"
	"testing"

	"example.com/cascade/internal/serving/command"
)

// A CAPTURE does not name its payer, and an import brings no holds.
func TestCaptureDuringImportLeavesItsKeyUnused(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "CASCADE.IMPORT {a}abe EUR KEEP KEEP 0 BLOCK", "*2 ok :0")
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 BLOCK", "*2 ok :0")
	expectReply(t, connection, "CASCADE.IMPORT {a}abe EUR KEEP KEEP 0 UNBLOCKCREDITS", "*2 duplicate :0")
	expectReply(t, connection, "ACCOUNT.OPEN {a}bank CURRENCY EUR FLOOR -1", "*2 ok...")
	expectReply(t, connection, "TRANSFER {a}credit {a}bank {a}abe 1", "*2 ok...") // It ends the block of that account.
	for _, request := range []string{
		"CAPTURE {a}old {a}hold {a}bob 5",
		"ATOMIC {a} 1800000000000 plain DO 5 CAPTURE {a}old {a}hold {a}bob 5",
		"ATOMIC {a} 1800000000000 condition XX {a}absent DO 5 CAPTURE {a}old {a}hold {a}bob 5",
	} {
		if reply, err := connection.Execute(strings.Fields(request)...); !errors.Is(err, command.ErrImporting) {
			t.Errorf("request=%q has reply=%q error=%v, expected ErrImporting", request, reply, err)
		}
	}
	expectReply(t, connection, "CAPTURE {b}other {b}hold {b}bob 5", "-NOHOLD...")
	expectReply(t, connection, "CASCADE.HISTORY {a}ann {a}old {a}ann {a}bob 5 1000 50 m", "+ok")
	expectReply(t, connection, "CASCADE.IMPORT {a}ann EUR KEEP KEEP 50 UNBLOCK", "*2 duplicate :1")
	expectReply(t, connection, "CAPTURE {a}old {a}hold {a}bob 5", "-CONFLICT...")
	expectReply(t, connection, "TRANSFER {a}old {a}ann {a}bob 5 MEMO m", "*2 duplicate...")
	expectReply(t, connection, "CAPTURE {a}unpaid {a}hold {a}bob 5", "-NOHOLD...")
}
