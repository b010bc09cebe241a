package executor

import (
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor/executortest"
)

// channelFixture is shard 0 of three, which owns the tag {b}. Its channel to {c} is open, and that to {a} is not.
type channelFixture struct {
	*fixture
	entries  []channel.Queued
	spaceErr error
}

func runWithChannels(t *testing.T, test func(f *channelFixture)) {
	runOnPrimary(t, func(base *fixture) {
		f, slots := &channelFixture{fixture: base}, hashslot.NewEvenMap(3)
		f.executor.settings.GetSlots = func() *hashslot.Map { return slots }
		f.executor.onEntries = func(_ gtid.Epoch, entries []channel.Queued) { f.entries = append(f.entries, entries...) }
		f.executor.checkSpace = func() error { return f.spaceErr }
		f.executor.settings.CheckSpace = f.executor.checkSpace
		f.Promote(2) // Its interpreter has the settings.
		f.Apply()
		f.execute("SET {b}a 100")
		if err := f.settle(channel.Receipt{}); err != nil {
			t.Fatal(err)
		}
		test(f)
	})
}

func (f *channelFixture) executeCall(call *command.Call) (err error) {
	f.executor.SubmitCall(NewOwnStream(), call, func(result error) { err = result })
	synctest.Wait()
	f.Commit()
	f.Confirm()
	f.Apply()
	synctest.Wait()
	return err
}

func (f *channelFixture) settle(receipt channel.Receipt) error {
	receipt.Header = channel.Header{ID: channel.ID{Destination: 1}, SourceEpoch: 2}
	return f.executeCall(command.NewSettlementCall(receipt))
}

func TestEntriesLeaveOnlyOnceCommitted(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		group := f.newClient().submit("TRANSFER {b}p {b}a {c}a 1", "TRANSFER {b}closed {b}a {a}a 1", "GET {b}a", "TRANSFER {b}q {b}a {c}a 2", "TRANSFER {b}closed {b}a {a}a 1")
		if len(f.entries) > 0 {
			t.Fatalf("entries=%v have left before their commit", f.entries)
		}
		f.Commit()
		if group.expectReplies("[pending 0:2:5]", "-channel", "99", "[pending 0:2:6]", "-channel"); len(f.entries) != 2 {
			t.Fatalf("entries=%v, expected two", f.entries)
		}
		group.Tickets[0].IsDecided, group.Tickets[0].Outcome.CreditToken = true, gtid.Token{Shard: 1, GTID: gtid.GTID{Epoch: 7, Sequence: 8}}
		group.ApplyTickets()
		group.expectReplies("[ok 0:2:5 1:7:8]", "-channel", "99", "[pending 0:2:6]", "-channel")
	})
}

func TestExhaustedDiskDelaysCreditsAndRefusesNoRefund(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		f.execute("TRANSFER {b}p {b}a {c}unknown 30")
		synctest.Wait()
		f.spaceErr = ErrNoSpaceForRemovals
		rejection := channel.Rejection{Number: 1, Reason: 3}
		if err := f.settle(channel.Receipt{Applied: f.entries[0].Position, Rejected: channel.Rejections{rejection}, RejectionHash: rejection.ExtendHash(0)}); err != nil {
			t.Fatal(err)
		}
		credit := channel.Entry{Kind: channel.KindCredit, Amount: 1, Key: []byte("{c}p"), From: []byte("{c}a"), To: []byte("{b}a")}
		delivery, _ := command.NewDeliveryCall(channel.Delivery{Header: channel.Header{ID: channel.ID{Source: 1}}, Entries: credit.Append(nil)})
		if receipt := delivery.GetReceipt(channel.Header{}, f.executeCall(delivery)); receipt.Refusal != "" || receipt.Applied.Number != 0 || !receipt.IsDiskFull {
			t.Errorf("receipt=%+v, expected the stored position and a full disk", receipt)
		}
		executortest.CheckReplies(t, f.execute("GET {b}a", "HGET {b}p status"), "100", "noaccount")
		f.spaceErr = errors.New("the disk is almost full")
		if receipt := delivery.GetReceipt(channel.Header{}, f.executeCall(delivery)); receipt.Applied.Number != 1 || !receipt.IsDiskFull {
			t.Errorf("receipt=%+v, expected the credit and a full disk", receipt)
		}
		executortest.CheckReplies(t, f.execute("GET {b}a"), "101")
	})
}

func TestFormerPrimaryRefusesItsOwnCallsAtOnce(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		f.Follow(3, "other")
		f.Apply()
		synctest.Wait()
		var surveyErr error
		f.executor.SubmitCall(NewOwnStream(), command.NewSurveyCall(), func(err error) { surveyErr = err })
		if synctest.Wait(); surveyErr == nil {
			t.Error("the survey waits at the head of the queue, before every client's request")
		}
	})
}

func TestUnsettledPaymentDoesNotExpire(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		expire := func() {
			f.executor.AdvanceHorizons(writeset.Horizons{Sequence: f.executor.Progress().Last}, math.MaxInt64)
			synctest.Wait()
		}
		f.execute("TRANSFER {b}local {b}a {b}unknown 1", "TRANSFER {b}p {b}a {c}a 30")
		expire()
		executortest.CheckReplies(t, f.execute("TRANSFER {b}local {b}a {b}unknown 1", "TRANSFER {b}p {b}a {c}a 30"), "-EXPIRED", "[pending 0:2:6]")
		if err := f.settle(channel.Receipt{Applied: f.entries[0].Position}); err != nil {
			t.Fatal(err)
		}
		expire()
		executortest.CheckReplies(t, f.execute("TRANSFER {b}p {b}a {c}a 30"), "-EXPIRED")
	})
}

func TestCutFrameKeepsTheEntriesOfItsTransactions(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		before := f.executor.Progress().Last
		f.newClient().submit("SET {b}x 1", "TRANSFER {b}p {b}a {c}a 1", "SET {b}y 1", "TRANSFER {b}q {b}a {c}a 2", "TRANSFER {b}r {b}a {c}a 4")
		f.Commit()
		payloads, err := f.ReadPayloads(before, f.executor.Progress().Last, math.MaxInt)
		if synctest.Wait(); err != nil || len(payloads) != 1 {
			t.Fatalf("payload_count=%d error=%v, expected one frame", len(payloads), err)
		}
		for keptCount, entryCount := range []int{0, 0, 1, 1, 2, 3} {
			writes, err := command.CutChunks(payloads[0], before+gtid.Sequence(keptCount))
			var builder writeset.Builder
			for _, write := range writes {
				builder.Add(write)
			}
			builder.EndTransaction()
			restored, load := new(executortest.Engine), command.NewLoadCall(channel.ID{Destination: 1}, 0, 1<<20)
			restored.Apply(gtid.GTID{Epoch: 1, Sequence: 1}, builder.Bytes())
			loadErr := command.ExecuteRead(load, 0, restored, new(resp.Writer))
			isSame := func(a, b channel.Queued) bool { return a.Position == b.Position }
			if entries := load.GetChannelResult().Entries; err != nil || loadErr != nil || !slices.EqualFunc(entries, f.entries[:entryCount], isSame) {
				t.Errorf("kept_count=%d leaves entries=%v with errors %v and %v, expected %v", keptCount, entries, err, loadErr, f.entries[:entryCount])
			}
		}
	})
}
