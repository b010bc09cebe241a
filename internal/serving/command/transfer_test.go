package command_test

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// paymentFixture is a Transaction in which the payment is always new and both
// accounts are always funded. It isolates the cost of this package.
type paymentFixture struct {
	command.Reader
	writeset.Builder

	balance     []byte
	interpreter *command.Interpreter
	session     command.Session
	call        command.Call
	reply       resp.Writer
}

const fixturePaymentKey = "{s17}p:017f22e2-79b0-7cc3-98c4-dc0c0c07398f"

func newPaymentFixture(t testing.TB) *paymentFixture {
	connection := newConnection()
	execute(t, connection, "SET", "a", "1000000000")
	fixture := &paymentFixture{balance: connection.Store.Keys["a"], interpreter: command.NewInterpreter(command.Settings{RequiresTimedKeys: true})}
	for _, argument := range []string{
		"TRANSFER", fixturePaymentKey, "{s17}a:123456", "{s17}a:654321", "1250", "MEMO", strings.Repeat("m", 100),
	} {
		fixture.call.AppendArgument([]byte(argument))
	}
	fixture.prepare(t)
	return fixture
}

func (*paymentFixture) GTID() gtid.GTID { return gtid.GTID{Epoch: 12, Sequence: 5_000_000_000} }

func (f *paymentFixture) StateEnd() gtid.Sequence { return f.GTID().Sequence - 1 }

func (*paymentFixture) Clock() shardclock.Interval {
	return shardclock.Interval{Latest: time.UnixMilli(1_800_000_000_000)}
}

func (*paymentFixture) FormatVersion() shard.FormatVersion { return shard.MaxFormatVersion }

func (*paymentFixture) Horizons() writeset.Horizons { return writeset.Horizons{} }

func (f *paymentFixture) Rollback() { f.AbortTransaction() }

func (f *paymentFixture) Get(key, _ []byte) ([]byte, bool, error) {
	return f.balance, len(key) != len(fixturePaymentKey), nil
}

func (f *paymentFixture) prepare(t testing.TB) {
	if !f.session.Prepare(&f.call, &f.reply) {
		t.Fatalf("Prepare refused the payment: %q", f.reply.Buffer)
	}
}

func (f *paymentFixture) execute(t testing.TB) {
	f.Reset()
	f.reply.Buffer = f.reply.Buffer[:0]
	if err := f.interpreter.Execute(&f.call, nil, f, &f.reply); err != nil || f.reply.Buffer[0] != '*' {
		t.Fatalf("Execute: reply=%q error=%v", f.reply.Buffer, err)
	}
}

func TestTransferDoesNotAllocate(t *testing.T) {
	fixture := newPaymentFixture(t)
	allocationCount := testing.AllocsPerRun(100, func() {
		fixture.prepare(t)
		fixture.execute(t)
	})
	if allocationCount != 0 {
		t.Errorf("allocation_count=%v, expected 0", allocationCount)
	}
}

func BenchmarkPrepareTransfer(b *testing.B) {
	fixture := newPaymentFixture(b)
	for b.Loop() {
		fixture.prepare(b)
	}
}

func BenchmarkExecuteTransfer(b *testing.B) {
	fixture := newPaymentFixture(b)
	for b.Loop() {
		fixture.execute(b)
	}
	b.ReportMetric(float64(fixture.Size()), "write-set-bytes")
}

func BenchmarkExecuteTransferWhileKeysAreWatched(b *testing.B) {
	fixture := newPaymentFixture(b)
	var watch command.Call
	watch.AppendArgument([]byte("WATCH"))
	watch.AppendArgument([]byte("other"))
	fixture.session.Prepare(&watch, &fixture.reply)
	if err := fixture.interpreter.Execute(&watch, nil, fixture, &fixture.reply); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		fixture.execute(b)
	}
}

func (*paymentFixture) GetElement(_, buffer []byte) ([]byte, bool, error) { return buffer, false, nil }
