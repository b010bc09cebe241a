package command_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

func TestHoldsAgreeWithModel(t *testing.T) {
	type expectedHold struct {
		amount   int64
		deadline time.Time
		status   string
	}
	const floor, bucket = -20000, 250 * time.Millisecond
	connection, random := newConnection(), rand.New(rand.NewPCG(3, 4))
	store, holds, balance := connection.Store, []*expectedHold{}, int64(0)
	expectReply(t, connection, fmt.Sprint("ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR ", floor), "*2 ok...")
	expectReply(t, connection, "ACCOUNT.OPEN {a}y CURRENCY EUR", "*2 ok...")
	for step := range 3000 {
		held := int64(0)
		for _, hold := range holds {
			if hold.status == "held" && !hold.deadline.After(store.Now.Latest) {
				hold.status = "expired"
			} else if hold.status == "held" {
				held += hold.amount
			}
		}
		expectReply(t, connection, "ACCOUNT.GET {a}x", fmt.Sprintf("*12 balance :%d held :%d...", balance, held))
		if damage, err := command.CheckAccount([]byte("{a}x"), store.Keys["{a}x"], store.IterateElements); damage != "" || err != nil || t.Failed() {
			t.Fatalf("step=%d has damage=%q error=%v", step, damage, err)
		}
		index, amount := max(len(holds)-1-random.IntN(100), 0), 1+random.Int64N(300)
		switch choice := random.IntN(20); {
		case choice < 10 || len(holds) == 0:
			timeout, hold, expected := time.Duration(1+random.IntN(60000))*time.Millisecond, &expectedHold{amount: amount, status: "insufficient"}, "-INSUFFICIENT..."
			if hold.deadline = store.Now.Latest.Add(timeout + command.LedgerClockInterval).Truncate(bucket).Add(bucket); balance-held-amount >= floor {
				hold.status, expected = "held", "*2 ok..."
			}
			expectReply(t, connection, fmt.Sprintf("HOLD {a}h%d {a}x %d TIMEOUT %d", len(holds), amount, timeout.Milliseconds()), expected)
			holds = append(holds, hold)
		case choice < 12:
			expected := map[string]string{"held": "*2 ok...", "released": "*2 duplicate...", "insufficient": "-NOHOLD...", "captured": "-HOLDENDED...", "expired": "-HOLDENDED..."}
			if expectReply(t, connection, fmt.Sprint("RELEASE {a}h", index), expected[holds[index].status]); holds[index].status == "held" {
				holds[index].status = "released"
			}
		case choice < 14 && holds[index].status == "held":
			expectReply(t, connection, fmt.Sprintf("CAPTURE {a}c%d {a}h%d {a}y 1", step, index), "*2 ok...")
			balance, holds[index].status = balance-1, "captured"
		case choice == 14 && balance-held > floor: // The whole available amount needs every timeout to count.
			available := balance - held - floor
			expectReply(t, connection, fmt.Sprintf("TRANSFER {a}over%d {a}x {a}y %d", step, available+1), "-INSUFFICIENT...")
			expectReply(t, connection, fmt.Sprintf("TRANSFER {a}all%d {a}x {a}y %d", step, available), "*2 ok...")
			expectReply(t, connection, fmt.Sprintf("TRANSFER {a}back%d {a}y {a}x %d", step, available), "*2 ok...")
		default:
			expectReply(t, connection, fmt.Sprintf("HGET {a}h%d status", index), holds[index].status)
			advanceTime(t, store, time.Duration(random.IntN(1+random.IntN(2)*random.IntN(4000)))*time.Millisecond)
		}
	}
}

// runInBothFormats runs test with a hold horizon that follows the voters' clocks, and with a monotonic one.
func runInBothFormats(t *testing.T, test func(*testing.T, *commandtest.Connection)) {
	for _, version := range []shard.FormatVersion{shard.FormatVersion5, shard.FormatVersion6} {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			connection := newConnection()
			connection.Store.Version = version
			test(t, connection)
		})
	}
}

func TestHoldStaysEndedIfClockGoesBack(t *testing.T) { runInBothFormats(t, testClockGoesBack) }

func testClockGoesBack(t *testing.T, connection *commandtest.Connection) {
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 ok...")
	expectReply(t, connection, "HOLD {a}h1 {a}x 10 TIMEOUT 1000", "*2 ok...")
	advanceTime(t, connection.Store, 999*time.Millisecond)
	expectReply(t, connection, "HGET {a}h1 status", "held")
	advanceTime(t, connection.Store, time.Second)
	connection.Store.Configure(command.Settings{})
	advanceTime(t, connection.Store, -time.Hour)
	expectReply(t, connection, "RELEASE {a}h1", "-HOLDENDED the hold has ended with status=expired")
	expectReply(t, connection, "HOLD {a}h2 {a}x 10 TIMEOUT 1000", "*2 ok...")
	expectReply(t, connection, "HGET {a}h2 status", "held")
}

func TestHoldIgnoresWallClockOfPrimary(t *testing.T) { runInBothFormats(t, testWallClockOfPrimary) }

func testWallClockOfPrimary(t *testing.T, connection *commandtest.Connection) {
	store := connection.Store
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 ok...")
	expectReply(t, connection, "HOLD {a}h {a}x 1 TIMEOUT 1000", "*2 ok...")
	store.Now.Latest = store.Now.Latest.Add(time.Hour)
	if err := store.GetInterpreter().AdvanceLedgerClock(store, command.LedgerClockInterval, command.ClockAnchor{}); err != nil {
		t.Fatal(err)
	}
	expectReply(t, connection, "HGET {a}h status", "held")
}

// After a stop of all voters, the steady clocks are behind the wall clock by its duration.
func TestUnsynchronizedPrimaryPlacesNoHold(t *testing.T) {
	connection := newConnection()
	store, synchronized := connection.Store, connection.Store.Now
	store.Version = shard.FormatVersion5
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 ok...")
	expectReply(t, connection, "HOLD {a}old {a}x 1 TIMEOUT 1000", "*2 ok...")
	store.Now.Earliest = time.Time{}
	requests := []string{"HOLD {a}h {a}x 1 TIMEOUT 1000", fmt.Sprintf("ATOMIC {a} %d id DO 2 INCR {a}count DO 6 HOLD {a}atomic {a}x 1 TIMEOUT 1000", store.Now.Latest.UnixMilli())}
	for _, request := range requests {
		if reply, err := connection.Execute(strings.Fields(request)...); !errors.Is(err, command.ErrClockUnsynchronized) {
			t.Errorf("request=%q has reply=%q and error=%v, expected ErrClockUnsynchronized", request, reply, err)
		}
	}
	expectReply(t, connection, "HOLD {a}old {a}x 1 TIMEOUT 1000", "*2 duplicate...")
	expectReply(t, connection, "EXISTS {a}h {a}atomic {a}count", ":0")
	store.Now = synchronized
	for _, request := range requests {
		expectReply(t, connection, request, "*...")
	}
	expectReply(t, connection, "EXISTS {a}h {a}atomic {a}count", ":3")
}

// The shard that a split makes starts its steady clocks at the time of its last record.
func TestHoldsAgeWhileSteadyClocksAreBehindHorizon(t *testing.T) {
	runInBothFormats(t, testSteadyClocksBehindHorizon)
}

func testSteadyClocksBehindHorizon(t *testing.T, connection *commandtest.Connection) {
	store := connection.Store
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 ok...")
	expectReply(t, connection, "HOLD {a}inherited {a}x 1 TIMEOUT 1000", "*2 ok...")
	store.Now.Earliest = store.Now.Earliest.Add(-time.Hour)
	expectReply(t, connection, "HOLD {a}new {a}x 1 TIMEOUT 1000", "*2 ok...")
	for _, expected := range []string{"held", "expired"} {
		store.Now.Latest = store.Now.Latest.Add(999 * time.Millisecond)
		if err := store.GetInterpreter().AdvanceLedgerClock(store, 999*time.Millisecond, command.ClockAnchor{}); err != nil {
			t.Fatal(err)
		}
		expectReply(t, connection, "HGET {a}inherited status", expected)
		expectReply(t, connection, "HGET {a}new status", expected)
	}
}

// A forced failover has lost two captures and one of their holds, and the payee's shard has kept their credits.
func TestRepairEndsHoldsOfRestoredCaptures(t *testing.T) {
	connection := newConnection()
	connection.Store.Configure(command.Settings{GetSlots: func() *hashslot.Map { return hashslot.NewEvenMap(2) }})
	expectReply(t, connection, "ACCOUNT.OPEN {b}x CURRENCY EUR FLOOR -100", "*2 ok...")
	expectReply(t, connection, "HOLD {b}kept {b}x 10 TIMEOUT 1000", "*2 ok...")
	var batch channel.Batch
	for _, holdKey := range []string{"{b}kept", "{b}lost"} {
		entry := channel.Entry{Kind: channel.KindCredit, Amount: 7, Key: []byte(holdKey + "-capture"), From: []byte("{b}x"), To: []byte("{a}y"), Currency: []byte("EUR"), Hold: []byte(holdKey)}
		batch.Entries = entry.Append(batch.Entries)
	}
	call, err := command.NewRestoreCall(channel.ID{Destination: 1}, batch)
	if err := errors.Join(err, connection.Store.ExecuteCall(call), call.GetChannelResult().Err); err != nil {
		t.Fatal(err)
	}
	expectReply(t, connection, "HOLD {b}lost {b}x 10 TIMEOUT 1000", "*2 duplicate...")
	for _, holdKey := range []string{"{b}kept", "{b}lost"} {
		expectReply(t, connection, "RELEASE "+holdKey, "-HOLDENDED the hold has ended with status=captured")
		expectReply(t, connection, fmt.Sprintf("CAPTURE %s-capture %[1]s {a}y 7", holdKey), "*2 pending...")
	}
	expectReply(t, connection, "ACCOUNT.GET {b}x", "*12 balance :-14 held :0...")
}

func TestOperatorSeesAccountOfReleasedHold(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 ok...")
	expectReply(t, connection, "HOLD {a}h {a}x 1 TIMEOUT 1000", "*2 ok...")
	expectReply(t, connection, "RELEASE {a}h", "*2 ok...")
	for key, value := range connection.Store.Keys {
		if first := command.DescribeValue([]byte(key), value)[0]; first.Name != "balance" && string(first.Value) != "{a}x" {
			t.Errorf("key=%q has %s=%q, expected the account", key, first.Name, first.Value)
		}
	}
}

func TestBusyAccountIsSweptInBackground(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -1000", "*2 ok...")
	for index := range 600 {
		expectReply(t, connection, fmt.Sprintf("HOLD {a}h%d {a}x 1 TIMEOUT %d", index, 1+1000*index), "*2 ok...")
	}
	for _, expectedCount := range []int{2 + 600 - 512, 1} {
		if advanceTime(t, connection.Store, time.Hour); len(connection.Store.Elements) != expectedCount {
			t.Errorf("element_count=%d, expected %d", len(connection.Store.Elements), expectedCount)
		}
		expectReply(t, connection, "ACCOUNT.GET {a}x", "*12 balance :0 held :0...")
	}
}

func TestHoldMustEndWithinRetention(t *testing.T) {
	connection := newConnection()
	connection.Store.Configure(command.Settings{RequiresTimedKeys: true, PaymentRetention: time.Minute})
	keyTime := connection.Store.Now.Latest.UnixMilli() - 10000
	request := fmt.Sprintf("HOLD {a}%08x-%04x-7000-8000-000000000000 {a}x 1 TIMEOUT ", keyTime>>16, keyTime&0xffff)
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 ok...")
	expectReply(t, connection, request+"50001", "-ERR timeout_ms=50001 and the age_ms=10000 of hold_key exceed payment_retention=1m0s...")
	expectReply(t, connection, request+"50000", "*2 ok...")
}

func TestAccountsNeedFormatVersion5(t *testing.T) {
	connection := newConnection()
	connection.Store.Version = 4
	for _, request := range []string{"ACCOUNT.OPEN {a}x CURRENCY EUR", "HOLD {a}h {a}x 1 TIMEOUT 1", "CAPTURE {a}c {a}h {a}y 1"} {
		expectReply(t, connection, request, "-ERR '...")
		expectReply(t, connection, "MULTI", "+OK")
		expectReply(t, connection, request, "+QUEUED")
		execute(t, connection, "EXEC")
	}
	if store := connection.Store; len(store.Keys)+len(store.Elements) > 0 {
		t.Errorf("keys=%q elements=%q, expected none", store.Keys, store.Elements)
	}
}

// The account has preceded the first exchange of readings, and the activation follows the hold before the primary has committed the time.
func TestHorizonReachesScaleOfDeadlinesBeforeItBecomesMonotonic(t *testing.T) {
	connection := newConnection()
	store, synchronized := connection.Store, connection.Store.Now
	store.Version, store.Now.Earliest = shard.FormatVersion5, time.Time{}
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 ok...")
	store.Now = synchronized
	expectReply(t, connection, "HOLD {a}h {a}x 1 TIMEOUT 1000", "*2 ok...")
	store.Version, store.Now.Earliest = shard.FormatVersion6, time.Time{}
	if err := store.GetInterpreter().AdvanceLedgerClock(store, 0, command.ClockAnchor{}); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"held", "expired"} {
		advanceTime(t, store, 999*time.Millisecond)
		expectReply(t, connection, "HGET {a}h status", expected)
	}
}
