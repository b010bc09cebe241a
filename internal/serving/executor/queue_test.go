package executor

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

// saturate keeps the executor from executing anything more until the function that it returns is called.
func (f *fixture) saturate() (resume func()) {
	synctest.Wait()
	limit := f.executor.limits.uncommittedSize
	f.executor.limits.uncommittedSize = 0
	return func() {
		synctest.Wait()
		f.executor.limits.uncommittedSize = limit
		f.executor.monitor.wake.Notify()
		synctest.Wait()
	}
}

// submitCredits submits deliveryCount consecutive deliveries of entryCount credits of 1 to {b}a.
func (f *channelFixture) submitCredits(deliveryCount, entryCount int) {
	stream, position := NewOwnStream(), channel.Position{}
	for range deliveryCount {
		delivery := channel.Delivery{Header: channel.Header{ID: channel.ID{Source: 1}}, Previous: position}
		for range entryCount {
			credit := channel.Entry{Kind: channel.KindCredit, Amount: 1, Key: fmt.Appendf(nil, "{c}p%d", position.Number), From: []byte("{c}a"), To: []byte("{b}a")}
			delivery.Entries, position = credit.Append(delivery.Entries), position.Advance(&credit, credit.Append(nil))
		}
		call, err := command.NewDeliveryCall(delivery)
		if err != nil {
			f.t.Fatal(err)
		}
		f.executor.SubmitCall(stream, call, func(err error) {
			if err != nil {
				f.t.Errorf("the delivery after number=%d has failed: %v", delivery.Previous.Number, err)
			}
		})
	}
}

func TestDeliveryRunsBeforeQueuedRequests(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		resume := f.saturate()
		read := f.newClient().submit("GET {b}a")
		f.submitCredits(2, 1)
		resume()
		f.Commit()
		read.expectReplies("102")
	})
}

func TestOverloadRefusesRequestsAndNoDelivery(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		resume := f.saturate()
		f.submitCredits(1, 1)
		refused := f.newClient().submit("GET {b}a")
		f.advanceClock(2 * defaultLimits.holdTimeout)
		refused.expectReplies("-overload")
		resume()
		read := f.newClient().submit("GET {b}a")
		f.Commit()
		f.Confirm()
		read.expectReplies("101")
	})
}

func TestBacklogOfDeliveriesStopsNoClient(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		resume := f.saturate()
		f.submitCredits(3, maxStepChannelCost/2)
		read := f.newClient().submit("GET {b}a")
		resume()
		f.Commit()
		read.expectReplies(fmt.Sprint(100 + maxStepChannelCost))
	})
}

// The clock stands still, so nothing that is paced runs while the queue of requests has a group.
func TestPaymentsBehindExpensiveRequestAreNotPaced(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		const paymentCount = 2 * maxStepRequests
		f.execute("MSET {a}from 1000 {a}to 0")
		f.Engine.ReadDelay = time.Hour
		waitsForDisk := f.newClient().submit("TRANSFER {a}slow {a}from {a}to 1")
		f.Engine.ReadDelay = 0
		resume, shared := f.saturate(), f.newClient()
		shared.submit("EXISTS" + strings.Repeat(" {a}key", minExpensiveCost))
		var payments []*testGroup
		for index := range paymentCount {
			payments = append(payments, shared.submit(fmt.Sprintf("TRANSFER {a}%d {a}from {a}to 1", index)))
		}
		resume()
		f.Commit()
		for index, payment := range payments {
			payment.expectReplies(fmt.Sprintf("[ok 0:1:%d]", 3+index))
		}
		waitsForDisk.expectNoReply()
		time.Sleep(4 * time.Hour)
	})
}
