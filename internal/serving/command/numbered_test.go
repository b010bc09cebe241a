package command_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

// openSession returns the start of the requests of a new session.
func openSession(t *testing.T, connection *commandtest.Connection) string {
	return "CASCADE.NUMBERED " + strings.TrimPrefix(execute(t, connection, "CASCADE.SESSION"), ":") + " "
}

func TestNumberedRequestExecutesOnceAndInOrder(t *testing.T) {
	for _, isPrecomputing := range []bool{false, true} {
		connection := newConnection()
		numbered := openSession(t, connection)
		connection.Store.IsPrecomputing = isPrecomputing
		for _, step := range [][2]string{
			{numbered + "1 1 INCR a", ":1"},
			{numbered + "2 3 GET a", "1"},
			{"MULTI", "+OK"}, {"INCR a", "+QUEUED"}, {numbered + "3 4 EXEC", "*1 :2"},
			// Retries get the first replies, and number 2 has been overtaken.
			{numbered + "1 1 INCR a", ":1"},
			{numbered + "4 2 INCR a", "-NOSESSION ..."},
			{numbered + "2 3 GET a", "1"},
			{"MULTI", "+OK"}, {"INCR a", "+QUEUED"}, {numbered + "3 4 EXEC", "*1 :2"},
			// Without a command, a request aborts its transaction unless that has executed.
			{numbered + "3 4", "*1 :2"},
			{numbered + "1 5", "*-1"},
			{"MULTI", "+OK"}, {"INCR a", "+QUEUED"}, {numbered + "1 5 EXEC", "*-1"},
			{numbered + "1 1 INCR a", "-NOSESSION ..."},
			{"GET a", "2"},
			// The record of a discarded transaction outlasts its rollback.
			{"MULTI", "+OK"}, {"TRANSFER {a}p a {a}b 1", "+QUEUED"}, {numbered + "1 6 EXEC", "-EXECABORT ..."},
			{numbered + "1 6", "-EXECABORT ..."},
			{"SET a " + strings.Repeat("v", 100_000), "+OK"},
			{numbered + "1 7 GETDEL a", "vvv..."},
			{numbered + "1 7 GETDEL a", "-EXECUTED ..."},
			{numbered + "1 8 PING", "-ERR 'cascade.numbered' requires a data command or EXEC, got 'ping'"},
			{numbered + "0 8 GET a", "-ERR session_id, reply_index and number must be positive integers"},
			{"CASCADE.NUMBERED 7 1 1 INCR a", "-NOSESSION ..."},
		} {
			expectReply(t, connection, step[0], step[1])
		}
	}
}

func TestNumberDoesNotPassThePaymentsGuard(t *testing.T) {
	connection := newConnection()
	connection.HasPaymentsRole = true
	expectReply(t, connection, openSession(t, connection)+"1 1 HINCRBY h f 100", "-NOPERM 'hincrby' has no request id...")
}

func TestNewSessionsEvictUnusedOnes(t *testing.T) {
	const tableSize, sessionCount = 1 << 16, 20
	connection := newConnection()
	active := openSession(t, connection)
	// Fills the table with sessions that were last used at sequence 1, each with one reply.
	for index := range tableSize {
		key := string([]byte{0x10, byte(index >> 8), byte(index)})
		if _, isUsed := connection.Store.Elements[key]; !isUsed {
			connection.Store.Elements[key] = []byte{byte(index) | 0x80, byte(index>>7) | 0x80, byte(index>>14) | 4, 1, 1}
			connection.Store.Elements["\x11\x00\x00\x00\x00\x00\x01"+key[1:]+"\x01"] = []byte("\x01:1\r\n")
		}
	}
	expectReply(t, connection, "CASCADE.NUMBERED 65536 1 1 INCR a", ":1")
	elementCount := len(connection.Store.Elements)
	for range sessionCount {
		openSession(t, connection)
	}
	if actual, expected := len(connection.Store.Elements), elementCount-sessionCount; actual != expected {
		t.Errorf("element_count=%d, expected %d: each new session replaces one, and deletes its reply", actual, expected)
	}
	expectReply(t, connection, active+"1 1 INCR a", ":1")
}

func TestFenceValidatesItsArguments(t *testing.T) {
	connection := newConnection()
	for _, arguments := range []string{"0 1", "65536 1", "1 -1", "x 1"} {
		expectReply(t, connection, "CASCADE.FENCE "+arguments, "-ERR fence_index must be from 1 to 65535...")
	}
}

func TestSessionBelongsToItsAccount(t *testing.T) {
	owner := newConnection()
	other := &commandtest.Connection{Store: owner.Store, Account: "other"}
	numbered := openSession(t, owner)
	expectReply(t, owner, numbered+"1 1 INCR a", ":1")
	expectReply(t, other, numbered+"1 1 GET a", "-NOSESSION ...")
	expectReply(t, other, numbered+"1 2 SET forged 1", "-NOSESSION ...")
	expectReply(t, owner, numbered+"1 2 INCR a", ":2")
}

func TestFloodOfSessionsEvictsNoOtherAccount(t *testing.T) {
	const floodCount = 300_000
	owner := newConnection()
	other := &commandtest.Connection{Store: owner.Store, Account: "other"}
	numbered := openSession(t, owner)
	for range floodCount {
		execute(t, other, "CASCADE.SESSION")
	}
	expectReply(t, owner, numbered+"1 1 INCR a", ":1")
}

func TestFullDiskStoresNoLongReplyOfReadOrDeletion(t *testing.T) {
	connection := newConnection()
	numbered := openSession(t, connection)
	expectReply(t, connection, "SET a "+strings.Repeat("v", 60_000), "+OK")
	connection.Store.Configure(command.Settings{CheckSpace: func() error { return errors.New("full") }})
	for number := 1; number <= 1000; number++ {
		expectReply(t, connection, fmt.Sprint(numbered, number, " ", number, " GET a"), "vvv...")
	}
	size := 0
	for key, value := range connection.Store.Elements {
		size += len(key) + len(value)
	}
	if size > 1000 {
		t.Errorf("stored_size=%d, expected at most 1000", size)
	}
	expectReply(t, connection, numbered+"1 1 GET a", "-EXECUTED ...")
	expectReply(t, connection, numbered+"1000 1000 GET a", "-NOSESSION ...")
	for range 2 {
		expectReply(t, connection, numbered+"1 1001 DEL a", ":1")
	}
}
