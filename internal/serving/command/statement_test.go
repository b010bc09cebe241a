package command_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

// expectedLine is the test's own record of a payment of {a}x.
type expectedLine struct {
	key, counterparty, memo      string
	amount, balanceAfter, timeMs int64
}

type statementFixture struct {
	*testing.T
	*commandtest.Connection
	random *rand.Rand
	lines  []expectedLine
}

func newStatementFixture(t *testing.T) *statementFixture {
	f := &statementFixture{T: t, Connection: newConnection(), random: rand.New(rand.NewPCG(1, 2))}
	for _, key := range []string{"{a}x", "{a}y", "{b}z"} {
		expectReply(t, f.Connection, "ACCOUNT.OPEN "+key+" CURRENCY EUR FLOOR -1000000000", "*2 ok...")
	}
	return f
}

// advanceTime also commits the new time.
func advanceTime(t testing.TB, store *commandtest.Store, duration time.Duration) {
	store.SetTime(store.Now.Latest.Add(duration))
	if err := store.GetInterpreter().AdvanceLedgerClock(store, max(duration, 0), command.ClockAnchor{}); err != nil {
		t.Fatal(err)
	}
	store.Next.Sequence++
}

// addPayments makes debits and credits within and between slots, with short, long and UUID keys, and often in the same millisecond.
func (f *statementFixture) addPayments(count int) {
	for range count {
		f.Store.SetTime(f.Store.Now.Latest.Add(time.Duration(f.random.IntN(3)*f.random.IntN(500)) * time.Millisecond))
		index, other := len(f.lines), []string{"{a}y", "{b}z"}[f.random.IntN(2)]
		id := []string{fmt.Sprint(index), fmt.Sprintf("%0100d", index), fmt.Sprintf("%032x", index), fmt.Sprintf("%031x", index), fmt.Sprintf("0190abcd-0000-4000-8000-%012x", index), fmt.Sprintf("0190ABCD-0000-4000-8000-%012x", index)}[f.random.IntN(6)]
		line := expectedLine{key: "{a}" + id, counterparty: other, memo: fmt.Sprint("m", index), amount: -1 - f.random.Int64N(1000), timeMs: f.Store.Now.Latest.UnixMilli()}
		from, to := "{a}x", other
		if f.random.IntN(2) == 0 {
			from, to, line.key, line.amount = other, "{a}x", other[:3]+id, -line.amount
		}
		if line.balanceAfter = line.amount; index > 0 {
			line.balanceAfter += f.lines[index-1].balanceAfter
		}
		if reply := execute(f.T, f.Connection, "TRANSFER", line.key, from, to, fmt.Sprint(max(line.amount, -line.amount)), "MEMO", line.memo); !strings.Contains(reply, " ok ") {
			f.Fatalf("payment_key=%s got reply=%q", line.key, reply)
		}
		f.lines = append(f.lines, line)
	}
	advanceTime(f.T, f.Store, time.Second)
}

// checkStatement pages through the statement, and expects the lines from index first on.
func (f *statementFixture) checkStatement(first, pageSize int) {
	f.Helper()
	var actual, expected []string
	for _, line := range slices.Backward(f.lines[first:]) {
		expected = append(expected, fmt.Sprintf("%s %s :%d :%d :%d %s", line.key, line.counterparty, line.amount, line.balanceAfter, line.timeMs, line.memo))
	}
	for cursor := ""; cursor != "0"; {
		words := strings.Fields(execute(f.T, f.Connection, "STATEMENT", "{a}x", "BEFORE", "0"+cursor, "COUNT", fmt.Sprint(pageSize)))
		for row := range slices.Chunk(words[3:], 7) {
			actual = append(actual, strings.Join(row[1:], " "))
		}
		if cursor = words[1]; len(words[3:]) > 7*pageSize || len(actual) > len(expected) {
			f.Fatalf("page=%q exceeds page_size=%d or line_count=%d", words, pageSize, len(expected))
		}
	}
	if !slices.Equal(actual, expected) {
		f.Fatalf("page_size=%d gives lines=%.2000q, expected %.2000q", pageSize, actual, expected)
	}
}

// checkBalances asks at and before the time of each line. Those before index first are gone.
func (f *statementFixture) checkBalances(first int) {
	f.Helper()
	for _, line := range f.lines {
		for _, timeMs := range []int64{line.timeMs - 1, line.timeMs} {
			count, _ := slices.BinarySearchFunc(f.lines, timeMs+1, func(line expectedLine, timeMs int64) int { return int(line.timeMs - timeMs) })
			expected := ":0"
			if count < first {
				expected = "-EXPIRED..."
			} else if count > 0 {
				expected = fmt.Sprint(":", f.lines[count-1].balanceAfter)
			}
			expectReply(f.T, f.Connection, fmt.Sprint("BALANCE {a}x AT ", timeMs), expected)
		}
	}
}

func TestStatementsAgreeWithPayments(t *testing.T) {
	f := newStatementFixture(t)
	for _, count := range []int{0, 1, 1, 1, 1, 2, 3, 5, 8, 13, 100, 600} {
		f.addPayments(count)
		for _, pageSize := range []int{1, 7, 1000} {
			f.checkStatement(0, pageSize)
		}
		f.checkBalances(0)
	}
}

func TestStatementsEndAtExpiredPayments(t *testing.T) {
	f := newStatementFixture(t)
	f.addPayments(100)
	oldKeys := slices.Collect(maps.Keys(f.Store.Keys))
	f.addPayments(100)
	for _, key := range oldKeys {
		if key != "{a}x" && key != "{a}y" && key != "{b}z" {
			f.Store.Keys[key] = []byte(writeset.ExpiredValue)
		}
	}
	f.checkStatement(100, 9)
	f.checkBalances(100)
}

func TestStatementsRecoverFromClockThatWasAhead(t *testing.T) {
	f := newStatementFixture(t)
	f.addPayments(30)
	rightTime := f.Store.Now.Latest
	f.Store.SetTime(rightTime.AddDate(1, 0, 0))
	f.addPayments(30)
	f.Store.SetTime(rightTime)
	f.addPayments(30)
	for index := 30; index < 60; index++ {
		f.lines[index].timeMs = f.lines[60].timeMs
	}
	f.checkStatement(0, 7)
	f.checkBalances(0)
}

type countingReader struct {
	command.Reader
	readCount int
}

func (r *countingReader) Get(key, buffer []byte) ([]byte, bool, error) {
	r.readCount++
	return r.Reader.Get(key, buffer)
}

func TestReadsOfLongStatementAreFew(t *testing.T) {
	f := newStatementFixture(t)
	f.addPayments(20000)
	for request, maxReadCount := range map[string]int{
		"STATEMENT {a}x":                                   1 + 50 + 30,
		"STATEMENT {a}x BEFORE 9000":                       1 + 50 + 30 + 14,
		fmt.Sprint("BALANCE {a}x AT ", f.lines[77].timeMs): 2 + 14,
	} {
		reader := &countingReader{Reader: f.Store}
		if reply := commandtest.ExecuteRead(reader, strings.Fields(request)...); reply[0] == '-' || reader.readCount > maxReadCount {
			t.Errorf("request=%q has read_count=%d and reply=%.50q, expected at most %d", request, reader.readCount, reply, maxReadCount)
		}
	}
}
