package command_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command/commandtest"
)

func TestWriteWithOversizedReplyChangesNothing(t *testing.T) {
	for _, isPrecomputing := range []bool{false, true} {
		connection := newConnection()
		connection.Store.IsPrecomputing = isPrecomputing
		expectReply(t, connection, "MSET {s}a 5 {s}b 0 {s}large "+strings.Repeat("x", 64<<10)+" {s}fits "+strings.Repeat("x", 63<<10), "+OK")
		for range 2 {
			expectReply(t, connection, "IDEMPOTENT {s} 1000 id1 GETDEL {s}large", "-ERR reply_size=65546 exceeds the limit of 65536 bytes...")
			expectReply(t, connection, "ATOMIC {s} 1000 id2 DO 5 TRANSFER {s}p {s}a {s}b 1 DO 2 GETDEL {s}large", "-EXECABORT index=1 code=ERR ...")
			expectReply(t, connection, "ATOMIC {s} 1000 id3 DO 2 GETDEL {s}fits", "*3 ok 0:1:5 *1 xxx...")
		}
		expectReply(t, connection, "MULTI", "+OK")
		expectReply(t, connection, "SET {s}before 1", "+QUEUED")
		expectReply(t, connection, "IDEMPOTENT {s} 1000 id4 GETDEL {s}large", "+QUEUED")
		expectReply(t, connection, "SET {s}after 1", "+QUEUED")
		expectReply(t, connection, "EXEC", "-EXECABORT index=1 code=ERR ...")
		expectReply(t, connection, "STRLEN {s}large", ":65536")
		expectReply(t, connection, "EXISTS {s}p {s}before {s}after {s}fits", ":0")
	}
}

func TestRetryInAnotherProtocolVersion(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "ATOMIC a 1000 id1 XX a DO 2 INCR a", "-CONDITION ...")
	expectReply(t, connection, "ATOMIC a 1000 id2 DO 2 INCR a", "*3 ok ...")
	connection.Version = resp.Version3
	expectReply(t, connection, "ATOMIC a 1000 id1 XX a DO 2 INCR a", "-CONDITION ...")
	expectReply(t, connection, "ATOMIC a 1000 id2 DO 2 INCR a", "-EXECUTED ...")
}

// At each format version, the payments role has exactly one way to send a transaction.
func TestPaymentsRoleAcrossActivationOfVersion5(t *testing.T) {
	connection := &commandtest.Connection{Store: commandtest.NewStore(), HasPaymentsRole: true}
	const atomic = "ATOMIC {s} 1000 id DO 4 HINCRBY {s}h f 1"
	connection.Store.Version = shard.FormatVersion4
	const early = "ATOMIC {s} 1000 early DO 4 HINCRBY {s}h f 1"
	expectReply(t, connection, early, "-ERR ATOMIC needs format_version=5, and this shard has format_version=4...")
	expectReply(t, connection, "HINCRBY {s}h f 1", "-NOPERM ...")
	expectReply(t, connection, "WATCH {s}h", "+OK")
	expectReply(t, connection, "MULTI", "+OK")
	expectReply(t, connection, "HSET {s}h f 1", "+QUEUED")
	expectReply(t, connection, "EXEC", "*1 :1")
	numbered := "CASCADE.NUMBERED " + execute(t, connection, "CASCADE.SESSION")[1:]
	expectReply(t, connection, numbered+" 1 1 HSET {s}h g 1", ":1")

	connection.Store.Version = shard.FormatVersion5
	expectReply(t, connection, numbered+" 1 1 HSET {s}h g 1", ":1")
	expectReply(t, connection, numbered+" 1 2 HSET {s}h g 2", "-NOPERM 'hset' has no request id...")
	expectReply(t, connection, "MULTI", "+OK")
	expectReply(t, connection, "HSET {s}h g 3", "+QUEUED")
	expectReply(t, connection, numbered+" 1 3 EXEC", "-NOPERM MULTI cannot write...")
	expectReply(t, connection, early, "-ERR ATOMIC needs format_version=5...")
	expectReply(t, connection, atomic, "*3 ok 0:1:8 *1 :2")

	connection.Store.Version = shard.FormatVersion4 // A new primary has not learned of the activation yet.
	expectReply(t, connection, atomic, "*3 ok 0:1:8 *1 :2")
	expectReply(t, connection, "HMGET {s}h f g", "*2 2 1")
}

func TestRequestFromTheFutureFailsForGood(t *testing.T) {
	connection := newConnection()
	issuedAt := connection.Store.Now.Latest.Add(11 * time.Minute)
	for range 2 {
		expectReply(t, connection, fmt.Sprintf("ATOMIC a %d id1 DO 2 INCR a", issuedAt.UnixMilli()), "-ERR issued_at_ms=...")
		expectReply(t, connection, fmt.Sprintf("IDEMPOTENT a %d id2 INCR a", issuedAt.UnixMilli()), "-ERR issued_at_ms=...")
		connection.Store.SetTime(issuedAt)
	}
	expectReply(t, connection, "EXISTS a", ":0")
}
