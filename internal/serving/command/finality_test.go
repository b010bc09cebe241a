package command_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

func expectTransactionReply(t *testing.T, connection *commandtest.Connection, expected string, requests ...string) {
	t.Helper()
	expectReply(t, connection, "MULTI", "+OK")
	for _, request := range requests {
		expectReply(t, connection, request, "+QUEUED")
	}
	expectReply(t, connection, "EXEC", expected)
}

func formatTimedKey(keyTime time.Time) string {
	return fmt.Sprintf("{s}%08x-%04x-7000-8000-000000000000", keyTime.UnixMilli()>>16, keyTime.UnixMilli()&0xffff)
}

// removeRequestDigest gives the IDEMPOTENT record at recordKey the layout from before format version 4.
func removeRequestDigest(store *commandtest.Store, recordKey string) {
	var fields [4]uint64 // The fingerprint, the RESP version with its flag, and the GTID.
	remaining := store.Elements[recordKey]
	for index := range fields {
		var size int
		fields[index], size = binary.Uvarint(remaining)
		remaining = remaining[size:]
	}
	fields[1] = uint64(resp.Version2)
	var record []byte
	for _, field := range fields {
		record = binary.AppendUvarint(record, field)
	}
	const digestSize = 16
	store.Elements[recordKey] = append(record, remaining[digestSize:]...)
}

const recordKey = "\x02\x00\x00\x00\x00\x00\x00\x00\x01id"

func TestReplayedDeclineStoresNothingUnderAnInvalidKey(t *testing.T) {
	for hasDigest, expected := range map[bool]string{false: "INSUFFICIENT", true: "CONFLICT"} {
		connection := newConnection()
		connection.Store.Configure(command.Settings{RequiresTimedKeys: true})
		expectReply(t, connection, "MSET {s}a 0 {s}b 0", "+OK")
		expectReply(t, connection, "IDEMPOTENT {s} 1 id TRANSFER "+formatTimedKey(connection.Store.Now.Latest)+" {s}a {s}b 1", "-INSUFFICIENT ...")
		if !hasDigest {
			removeRequestDigest(connection.Store, recordKey)
		}

		// The record takes the fingerprint of the next request, as if the two collided.
		const invalid = "transfer {s}invalid {s}a {s}b 1"
		var fingerprint uint64
		for argument := range strings.FieldsSeq(invalid) {
			fingerprint = xxh3.HashStringSeed(argument, fingerprint)
		}
		_, size := binary.Uvarint(connection.Store.Elements[recordKey])
		connection.Store.Elements[recordKey] = append(binary.AppendUvarint(nil, fingerprint), connection.Store.Elements[recordKey][size:]...)

		expectTransactionReply(t, connection, "-EXECABORT index=0 code="+expected+"...", "IDEMPOTENT {s} 1 id "+invalid)
		expectReply(t, connection, "EXISTS {s}invalid", ":0")
	}
}

func TestIdempotencyRecordWithoutDigestAnswersRetry(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "IDEMPOTENT a 1 id INCR a", "*2 :1 0:1:2")
	removeRequestDigest(connection.Store, recordKey)
	expectReply(t, connection, "IDEMPOTENT a 1 id INCR a", "*2 :1 0:1:2")
}

func TestReplyLimitAtPaymentIsFinal(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "MSET {s}a 10 {s}b 0 {s}large "+strings.Repeat("x", 7<<20), "+OK")
	const read, payment = "GET {s}large", "TRANSFER {s}p {s}a {s}b 1"
	expectTransactionReply(t, connection, "-EXECABORT index=5 code=ERR ...", read, read, read, read, read, payment)
	expectReply(t, connection, payment, "-ABORTED ...")
}

func TestAbortedPaymentIsNotReportedAsExecuted(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "MSET {s}a 10 {s}b 0 {s}text x", "+OK")
	const removal = "IDEMPOTENT {s} 1 id GETDEL {s}text"
	expectReply(t, connection, removal, "*2 x ...")
	connection.Version = resp.Version3 // The retry of removal gets EXECUTED.
	for range 2 {
		expectTransactionReply(t, connection, "-EXECABORT index=1 code=ERR ...", "TRANSFER {s}p {s}a {s}b 1", removal)
	}
}

func TestFuturePaymentIDIsDeclinedForGood(t *testing.T) {
	connection := newConnection()
	connection.Store.Configure(command.Settings{RequiresTimedKeys: true})
	expectReply(t, connection, "MSET {s}a 10 {s}b 0", "+OK")
	keyTime := connection.Store.Now.Latest.Add(11 * time.Minute)
	payment := "TRANSFER " + formatTimedKey(keyTime) + " {s}a {s}b 1"
	expectReply(t, connection, payment, "-ERR the UUIDv7 of payment_key ...")
	connection.Store.SetTime(keyTime)
	expectReply(t, connection, payment, "-ERR the UUIDv7 of payment_key ...")
}

func TestAbortNamesTheLegThatHasTheDecline(t *testing.T) {
	connection := newConnection()
	for _, request := range []string{"MSET {s}a 100 {s}b 0", "MULTI", "TRANSFER {s}p {s}a {s}b 5", "TRANSFER {s}p {s}a {s}b 50", "TRANSFER {s}q {s}a {s}b 5"} {
		execute(t, connection, strings.Fields(request)...)
	}
	if reply := execute(t, connection, "EXEC"); !strings.Contains(reply, "index=1 code=CONFLICT") || !strings.Contains(reply, "at index=2, has the decline") {
		t.Errorf("reply=%q", reply)
	}
}

func TestFailedRetryOfDeletedPaymentIsNotReportedAsUnpaid(t *testing.T) {
	for _, payment := range []string{"TRANSFER {s}p {s}a {s}b 1", "IDEMPOTENT {s} 1 id TRANSFER {s}p {s}a {s}b 1"} {
		connection := newConnection()
		expectReply(t, connection, "MSET {s}a 10 {s}b 0 {s}count 9223372036854775806", "+OK")
		expectTransactionReply(t, connection, "*2 :9223372036854775807 ...", "INCR {s}count", payment)
		expectReply(t, connection, "DEL {s}p", ":1")
		expectTransactionReply(t, connection, "-EXECABORT index=0 code=EXPIRED ...", "INCR {s}count", payment)
		expectReply(t, connection, "GET {s}b", "1")
	}
}
