package command_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

func TestWatchAbortsAfterEpochChange(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "WATCH a", "+OK")
	connection.Store.Next.Epoch++
	expectReply(t, connection, "MULTI", "+OK")
	expectReply(t, connection, "EXEC", "*-1")
}

func TestRepeatedWatchCountsOnce(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "WATCH a", "+OK")
	expectReply(t, connection, "SET a 1", "+OK")
	for range 3 {
		expectReply(t, connection, "WATCH"+strings.Repeat(" a", command.MaxWatchedKeyCount/2), "+OK")
	}
	expectReply(t, connection, "MULTI", "+OK")
	expectReply(t, connection, "EXEC", "*-1")
}

func TestPaymentRecordOfFormatVersion1(t *testing.T) {
	connection := newConnection()
	connection.Store.PutRecord([]byte("{s}p1"), []byte("\x02\x00\x01\x03\x01\x03\x01a\x03\x01b"))
	expectReply(t, connection, "HKEYS {s}p1", "*6 from to amount memo status gtid")
	expectReply(t, connection, "TRANSFER {s}p1 {s}a {s}b 1", "*2 duplicate 0:1:3")
	expectReply(t, connection, "DEL {s}p1", ":1")
	expectReply(t, connection, "TRANSFER {s}p1 {s}a {s}b 1", "-EXPIRED ...")
}

func TestPaymentRecordsOfFormatVersion3(t *testing.T) {
	for status, expected := range []string{"*2 duplicate", "-INSUFFICIENT", "-NOACCOUNT from", "-NOACCOUNT to", "-OVERFLOW", "-WRONGTYPE", "-ERR value", "-ABORTED"} {
		connection := newConnection()
		connection.Store.PutRecord([]byte("{s}p1"), fmt.Appendf(nil, "\x06%c\x01\x03\x09\x01\x03\x01a\x03\x01b", status))
		expectReply(t, connection, "TRANSFER {s}p1 {s}a {s}b 1", expected+"...")
	}
}

func TestIdempotencyRecordsAreReclaimed(t *testing.T) {
	connection := newConnection()
	newRequest := func() string {
		return fmt.Sprintf("IDEMPOTENT a %d id INCR a", connection.Store.Now.Latest.UnixMilli())
	}
	firstRequest := newRequest()
	for minute := range 100 {
		expectReply(t, connection, newRequest(), fmt.Sprintf("*2 :%d ...", minute+1))
		if time.Duration(minute)*time.Minute <= command.IdempotencyRetention {
			expectReply(t, connection, firstRequest, "*2 :1 0:1:2")
		}
		connection.Store.SetTime(connection.Store.Now.Latest.Add(time.Minute))
	}
	if count := len(connection.Store.Elements); count > 12 {
		t.Errorf("element_count=%d after 100 minutes, expected at most 11 records and the horizon", count)
	}
	connection.Store.Next.Epoch++ // A new primary must load the horizon.
	expectReply(t, connection, firstRequest, "-EXPIRED ...")
	expectReply(t, connection, "GET a", "100")
}

func TestFastPrimaryAndClientDoNotExpireLaterRequests(t *testing.T) {
	connection := newConnection()
	fastTime, trueTime := time.Now(), time.Now().AddDate(0, 0, -1)
	connection.Store.Now.Earliest, connection.Store.Now.Latest = trueTime, fastTime
	expectReply(t, connection, fmt.Sprintf("IDEMPOTENT a %d first INCR a", fastTime.UnixMilli()), "*2 :1 ...")
	expectReply(t, connection, fmt.Sprintf("IDEMPOTENT a %d second INCR a", trueTime.UnixMilli()), "*2 :2 ...")
}

func TestFastServerClockDoesNotExpireRequests(t *testing.T) {
	connection := newConnection()
	issuedAtMs := connection.Store.Now.Earliest.AddDate(-1, 0, 0).UnixMilli()
	expectReply(t, connection, fmt.Sprintf("IDEMPOTENT a %d first INCR a", issuedAtMs), "*2 :1 ...")
	expectReply(t, connection, fmt.Sprintf("IDEMPOTENT a %d second INCR a", issuedAtMs), "*2 :2 ...")
}

func TestIdempotentReplyThatCannotBeReplayed(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "SET a 1", "+OK")
	expectReply(t, connection, "IDEMPOTENT a 1000 small INCR a", "*2 :2 ...")
	connection.Version = resp.Version3
	expectReply(t, connection, "IDEMPOTENT a 1000 small INCR a", "-EXECUTED ...")
	expectReply(t, connection, "GET a", "2")
}

func TestElementReadsArePredicted(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "IDEMPOTENT {s} 1000000 first HSET {s}h a 1", "*2 :1 ...")
	expectReply(t, connection, "ZADD {s}z 1 a", ":1")
	connection.Store.UnpredictedReadCount = 0
	for request := range strings.SplitSeq("HSET {s}h a 1 b 2;HGET {s}h a;HMGET {s}h a c;HINCRBY {s}h a 1;ZADD {s}z NX CH 1 a 2 b;"+
		"ZINCRBY {s}z 1 a;MULTI;MSET {s}a 1 {s}b 1;IDEMPOTENT {s} 1000000 second ZREM {s}z b;HDEL {s}h b;EXEC", ";") {
		if execute(t, connection, strings.Fields(request)...); connection.Store.UnpredictedReadCount > 0 {
			t.Fatalf("request=%q read an element that ListElementKeys did not list", request)
		}
	}
}

func addMembers(t *testing.T, connection *commandtest.Connection, key string, count int) {
	t.Helper()
	const batchSize = 10_000
	for start := 0; start < count; start += batchSize {
		arguments := []string{"ZADD", key}
		for index := start; index < min(count, start+batchSize); index++ {
			arguments = append(arguments, strconv.Itoa(index), "m"+strconv.Itoa(index))
		}
		execute(t, connection, arguments...)
	}
}

func TestLargeCollection(t *testing.T) {
	connection := newConnection()
	addMembers(t, connection, "small", 1)
	addMembers(t, connection, "large", command.MaxVisitedElementCount+1)
	expectReply(t, connection, "ZRANGE large -1 -1", "*1 m100000")
	expectReply(t, connection, "ZREMRANGEBYSCORE large -inf +inf", "-ERR the request visits more than ...")
	expectReply(t, connection, "ZCARD large", ":100001")
	for _, request := range []string{"ZADD %s 5 new", "ZREM %s new", "DEL %s"} {
		execute(t, connection, strings.Fields(fmt.Sprintf(request, "small"))...)
		expectedSize := connection.Store.Writes.Size()
		execute(t, connection, strings.Fields(fmt.Sprintf(request, "large"))...)
		if size := connection.Store.Writes.Size(); size != expectedSize {
			t.Errorf("%s: write_set_size=%d for the large set, expected %d as for the small one", request, size, expectedSize)
		}
	}
	if count := len(connection.Store.Elements); count != 0 {
		t.Errorf("element_count=%d after DEL, expected 0", count)
	}
}

func TestCollectionScanVisitsEachMemberOnce(t *testing.T) {
	const memberCount = 500
	connection := newConnection()
	addMembers(t, connection, "z", memberCount)
	visited := map[string]bool{}
	for cursor, pageCount := "0", 0; pageCount == 0 || cursor != "0"; pageCount++ {
		words := strings.Fields(execute(t, connection, "ZSCAN", "z", cursor, "COUNT", "7", "NOSCORES"))
		cursor = words[1]
		for _, member := range words[3:] {
			if visited[member] {
				t.Fatalf("member=%s is repeated on page=%d", member, pageCount)
			}
			visited[member] = true
		}
	}
	if len(visited) != memberCount {
		t.Errorf("visited %d members, expected %d", len(visited), memberCount)
	}
}

func TestSizeLimits(t *testing.T) {
	connection := newConnection()
	repeat := strings.Repeat
	expectReply(t, connection, "SET "+repeat("k", command.MaxKeySize)+" 1", "+OK")
	expectReply(t, connection, "SET "+repeat("k", command.MaxKeySize+1)+" 1", "-ERR key_size=4097 ...")
	expectReply(t, connection, "HSET h f 1 "+repeat("f", command.MaxMemberSize+1)+" 1", "-ERR member_size=32769 ...")
	expectReply(t, connection, "EXISTS h", ":0")
	expectReply(t, connection, "TRANSFER {s}p {s}a {s}b 1 MEMO "+repeat("m", command.MaxMemoSize+1), "-ERR memo_size=65537 ...")

	large := repeat("x", 5<<20)
	expectReply(t, connection, "SET a "+large, "+OK")
	expectReply(t, connection, "APPEND a "+large, "-ERR string_size=...")
	expectReply(t, connection, "MGET"+repeat(" a", 1000), "-ERR the reply exceeds ...")

	expectReply(t, connection, "MULTI", "+OK")
	expectReply(t, connection, "SET a "+large, "+QUEUED")
	expectReply(t, connection, "SET a "+large, "-ERR transaction of size=...")
	expectReply(t, connection, "EXEC", "-EXECABORT ...")

	expectReply(t, connection, "MULTI", "+OK")
	for range 10 {
		expectReply(t, connection, "APPEND a x", "+QUEUED")
	}
	reply := execute(t, connection, "EXEC")
	if size := connection.Store.Writes.Size(); size > command.MaxWriteSetSize || !strings.Contains(reply, "would write more than") {
		t.Errorf("write_set_size=%d reply=%q, expected a refusal before %d bytes", size, reply, command.MaxWriteSetSize)
	}
}

func getCommandReply(request string) string {
	var call resp.Request
	for word := range strings.FieldsSeq(request) {
		call.AppendArgument([]byte(word))
	}
	var reply resp.Writer
	commandspec.WriteCommandReply(call.Arguments, []commandspec.Spec{{Name: "info", Arity: -1}}, &reply)
	return strings.Join(strings.Fields(string(reply.Buffer)), " ")
}

func TestCommandMetadata(t *testing.T) {
	for request, expected := range map[string]string{
		"COMMAND INFO TRANSFER missing":              "*2 *10 $8 transfer :-5 *1 +write :1 :2 :1 *0 *0 *0 *0 $-1",
		"COMMAND INFO fcall_ro":                      "*1 *10 $8 fcall_ro :-3 *1 +readonly :3 :3 :1 *0 *0 *0 *0",
		"COMMAND GETKEYS FCALL transfer 0":           "-ERR The command has no key arguments",
		"COMMAND INFO info":                          "*1 *10 $4 info :-1 *0 :0 :0 :0 *0 *0 *0 *0",
		"COMMAND GETKEYS MSET a 1 b 2":               "*2 $1 a $1 b",
		"COMMAND GETKEYS FCALL transfer 3 p a b 10":  "*3 $1 p $1 a $1 b",
		"COMMAND GETKEYS FCALL transfer 5 p a b 10":  "-ERR Invalid arguments specified for command",
		"COMMAND GETKEYS READAFTER a 0:1:1 MGET a b": "*1 $1 a",
		"COMMAND GETKEYS PING":                       "-ERR The command has no key arguments",
	} {
		if actual := getCommandReply(request); actual != expected {
			t.Errorf("%s = %q, expected %q", request, actual, expected)
		}
	}
}

func listCommandNames() []string {
	return regexp.MustCompile(`[a-z_.]+`).FindAllString(getCommandReply("COMMAND LIST"), -1)
}

func TestEveryCommandIsDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/commands.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range listCommandNames() {
		if !regexp.MustCompile("`" + strings.ToUpper(name) + "[ `]").Match(manual) {
			t.Errorf("docs/commands.md does not mention command=%s", name)
		}
	}
}

// FuzzCommands checks that any request gets exactly one reply, and that a
// request that fails writes nothing unless it stores the failure.
func FuzzCommands(f *testing.F) {
	for _, name := range listCommandNames() {
		for _, operands := range []string{"", " {s}a", " {s}h f 1", " {s}z 0 -1", " {s}p {s}a {s}b 1", " {s}z 1 1 LIMIT 0"} {
			f.Add(name + operands)
		}
	}
	f.Fuzz(func(t *testing.T, script string) {
		connection := newConnection()
		const setup = "MSET {s}a 9 {s}b 0;HSET {s}h f 1;ZADD {s}z 1 a 2 b;TRANSFER {s}p {s}a {s}b 1;"
		for request := range strings.SplitSeq(setup+script, ";") {
			reply, err := connection.Execute(strings.Split(request, " ")...)
			if err != nil {
				t.Fatalf("request=%q: %v", request, err)
			}
			parsed, err := resp.NewReader(strings.NewReader(reply)).ReadReply(nil)
			if err != nil || string(parsed) != reply {
				t.Fatalf("request=%q: reply=%q is not one value: %v", request, reply, err)
			}
			storesFailure := strings.Contains(reply, errorcode.FinalSuffix) || strings.Contains(strings.ToLower(request), "idempotent")
			if reply[0] == '-' && !storesFailure && connection.Store.Writes.Size() > 0 {
				t.Fatalf("request=%q wrote although reply=%q", request, reply)
			}
		}
	})
}
