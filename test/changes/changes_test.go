// Package changes_test reads the change feed of clusters of real processes.
package changes_test

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

const fromKey, toKey = "{bank}:from", "{bank}:to"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a cluster with two accounts, which opened is the token of.
type fixture struct {
	*devcluster.Cluster
	t      testing.TB
	client *client.Client
	opened client.Token
}

func startFixture(t testing.TB, options devcluster.Options) *fixture {
	options.HasNoDelay = true
	f := &fixture{Cluster: devtest.Start(t, options), t: t}
	clientOptions := client.Options{Addresses: f.ListClientAddresses(), TLS: f.NewClientTLS(), Region: "east"}
	if options.IsSecure {
		clientOptions.Username, clientOptions.Password = config.DefaultUser, f.ReadPassword(config.DefaultUser)
	}
	var err error
	f.client, err = client.Connect(t.Context(), clientOptions)
	requireNoError(t, err)
	t.Cleanup(f.client.Close)
	f.opened = f.write("MSETNX", fromKey, "1000000000", toKey, "0")
	return f
}

func (f *fixture) write(command ...string) client.Token {
	reply, token := f.client.Write(f.t.Context(), command...)
	requireNoError(f.t, reply.Error())
	return token
}

// sendPayments sends the payments with indexes in [first, end), and returns their tokens.
func (f *fixture) sendPayments(first, end int, memo string) (tokens []client.Token) {
	var payments []client.Payment
	for index := first; index < end; index++ {
		payments = append(payments, client.Payment{Key: fmt.Sprintf("{bank}:payment:%016x", index), From: fromKey, To: toKey, Amount: 1, Memo: memo})
	}
	for _, result := range f.client.TransferBatch(f.t.Context(), payments) {
		requireNoError(f.t, result.Err)
		tokens = append(tokens, result.Token)
	}
	return tokens
}

func (f *fixture) readChanges(after *client.Token) (changes []client.Change, err error) {
	for change, err := range f.client.Changes(f.t.Context(), 0, client.ChangeOptions{After: after}) {
		if err != nil {
			return changes, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(f.t.Context(), devtest.BuildBinary(f.t), append([]string{"changes", "0", "--dir", f.Directory}, arguments...)...)
}

func TestFeedDescribesEachWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	testCases := [][2]string{
		{"SET s \xff\"", "set s  \xff\""},
		{"HSET h a 1 b 2", "hset h a 1, hset h b 2"},
		{"HSET h a <\n>", "hset h a <\n>"},
		{"HDEL h a", "hdel h a "},
		{"HDEL h b", "del h  "},
		{"ZADD z 1.5 m 2 n", "zadd z m 1.5, zadd z n 2"},
		{"ZREM z m", "zrem z m "},
		{"DEL z", "del z  "},
	}
	after := f.opened
	for _, testCase := range testCases {
		token := f.write(strings.Split(testCase[0], " ")...)
		changes, err := f.readChanges(&after)
		if err != nil || len(changes) != 1 || changes[0].Token != token || time.Since(changes[0].Time).Abs() > time.Hour {
			t.Fatalf("%q with token=%s gave changes=%+v, %v", testCase[0], token, changes, err)
		}
		var writes []string
		for _, write := range changes[0].Writes {
			writes = append(writes, strings.Join([]string{write.Operation, write.Key, write.Member, write.Value}, " "))
		}
		if after = token; strings.Join(writes, ", ") != testCase[1] {
			t.Errorf("%q gave writes=%q, expected %q", testCase[0], writes, testCase[1])
		}
	}
}

func TestFeedOmitsSessionRecords(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{Role: config.RoleReadWrite})
	relayed, err := redis.Dial("tcp", devtest.StartGateway(t, f.ListClientAddresses()))
	requireNoError(t, err)
	defer relayed.Close()
	_, deleteErr := relayed.Do("DEL", "absent")
	_, setErr := relayed.Do("SET", "key", "value")
	requireNoError(t, errors.Join(deleteErr, setErr))
	if changes, err := f.readChanges(&f.opened); err != nil || len(changes) != 1 || len(changes[0].Writes) != 1 {
		t.Errorf("changes=%+v error=%v, expected only the SET", changes, err)
	}
}

func TestPaymentsAndTokensWithAccounts(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{IsSecure: true})
	paid := f.sendPayments(0, 1, "café \"1\"")[0]
	declined := client.Payment{Key: "{bank}:\xfe", From: toKey, To: fromKey, Amount: 5, Memo: "\x00\xff"}
	if _, err := f.client.Transfer(t.Context(), declined); !errors.Is(err, client.ErrInsufficientFunds) {
		t.Fatalf("Transfer returned %v, expected a decline", err)
	}
	changes, err := f.readChanges(&paid)
	expected := []client.PaymentChange{{Key: declined.Key, From: toKey, To: fromKey, Amount: 5, Memo: declined.Memo, Status: "insufficient"}}
	if err != nil || len(changes) != 1 || !reflect.DeepEqual(changes[0].Payments, expected) || len(changes[0].Writes) > 0 {
		t.Fatalf("the decline gave changes=%+v, %v", changes, err)
	}

	output, err := f.newCommand().Output()
	requireNoError(t, err)
	lines := strings.Split(string(output), "\n")
	recordTime, err := f.client.Read(t.Context(), "HGET", "{bank}:payment:0000000000000000", "time").ToString()
	requireNoError(t, err)
	if len(lines) != 4 || !strings.HasPrefix(lines[1], `{"token":"`+paid.String()+`","time":"20`) || !strings.HasSuffix(lines[1],
		`"payments":[{"key":"{bank}:payment:0000000000000000","from":"{bank}:from","to":"{bank}:to","amount":1,"memo":"café \"1\"","time_ms":`+recordTime+`,"status":"ok"}],`+
			`"writes":[{"op":"set","key":"{bank}:from","value":"999999999"},{"op":"set","key":"{bank}:to","value":"1"}]}`) {
		t.Errorf("cascade changes printed:\n%s", output)
	}

	otherEpoch, future, laterEpoch, otherShard := paid, paid, paid, paid
	otherEpoch.Epoch++
	future.Sequence += 1000
	laterEpoch.Epoch, laterEpoch.Sequence = paid.Epoch+1<<50, future.Sequence
	otherShard.Shard++
	for _, token := range []client.Token{otherEpoch, future, laterEpoch, otherShard} {
		if output, err := f.newCommand("--after", token.String()).CombinedOutput(); err == nil || !bytes.Contains(output, []byte(client.ErrForeignToken.Error())) {
			t.Errorf("--after %s gave %v: %s", token, err, output)
		}
	}

	anonymous, err := redis.Dial("tcp", f.ListClientAddresses()[0], redis.DialUseTLS(true), redis.DialTLSConfig(f.NewClientTLS()))
	requireNoError(t, err)
	defer anonymous.Close()
	if _, err := anonymous.Do("CASCADE.CHANGES", 0); err == nil || !strings.HasPrefix(err.Error(), "NOAUTH") {
		t.Errorf("CASCADE.CHANGES without an account returned %v", err)
	}
}

func TestFeedDeliversLongLineBetweenOthers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	const fieldCount = 2000
	command := []string{"HSET", strings.Repeat("k", 4000)}
	for index := range fieldCount {
		command = append(command, fmt.Sprint(index), "value")
	}
	f.write("SET", "before", "1")
	f.write(command...)
	f.write("SET", "after", "1")
	changes, err := f.readChanges(&f.opened)
	if err != nil || len(changes) != 3 || len(changes[1].Writes) != fieldCount || changes[1].Writes[fieldCount-1].Key != command[1] {
		t.Errorf("change_count=%d error=%v, expected 3, the second with write_count=%d", len(changes), err, fieldCount)
	}
}

func TestTokenOfAnotherShardIsBadToken(t *testing.T) {
	t.Parallel()
	connection, err := redis.Dial("tcp", startFixture(t, devcluster.Options{}).ListClientAddresses()[0])
	requireNoError(t, err)
	defer connection.Close()
	if _, err := connection.Do("CASCADE.CHANGES", 0, "AFTER", "1:1:1"); err == nil || !strings.HasPrefix(err.Error(), "BADTOKEN") {
		t.Errorf("error=%v, expected BADTOKEN", err)
	}
}

func TestFeedListsDeclineOfOccupiedPaymentKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	payment := client.Payment{Key: fromKey + "occupied", From: fromKey, To: toKey, Amount: 7, Memo: "rent"}
	start := f.write("SET", payment.Key, "text")
	for range 2 {
		if _, err := f.client.Transfer(t.Context(), payment); !errors.Is(err, client.ErrDeclined) {
			t.Fatalf("error=%v, expected %v", err, client.ErrDeclined)
		}
	}
	f.write("SET", "end", "1")
	expected := []client.PaymentChange{{Key: payment.Key, From: fromKey, To: toKey, Amount: 7, Memo: "rent", Status: "wrongtype"}}
	if changes, err := f.readChanges(&start); err != nil || len(changes) != 2 || !slices.Equal(changes[0].Payments, expected) {
		t.Errorf("changes=%+v error=%v, expected payments=%+v and the last write", changes, err, expected)
	}
}
