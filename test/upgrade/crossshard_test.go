//go:build upgrade

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
)

// repeatUntilDecided repeats a payment whose channel or shard is not ready.
func repeatUntilDecided(ctx context.Context, send func() (client.Receipt, error)) error {
	for {
		if _, err := send(); !errors.Is(err, client.ErrUncertain) && !errors.Is(err, client.ErrPending) || !wakeup.Sleep(ctx, paymentInterval) {
			return err
		}
	}
}

// Each step leaves payments in transit and a live hold. Every tenth payment is refunded.
func TestShardsPayEachOtherThroughUpgradeAndRollback(t *testing.T) {
	c := startReleaseCluster(t, fifthRelease, "--shards", "2", "--topology", "../../bench/topologies/three-voters.yaml")
	connected, accounts := connectAsApplication(c.ctx, t, c.Cluster), []string{"{b}", "{a}"} // They are on the shards 0 and 1.
	for _, key := range accounts {
		_, err := connected.OpenAccount(c.ctx, client.Account{Key: key, Currency: "EUR", Floor: -openingBalance})
		requireNoError(t, err)
	}
	running, stop := context.WithCancel(c.ctx)
	defer stop()
	var payers errgroup.Group
	var paidAmounts [2]atomic.Int64
	for payer := range payerCount {
		payers.Go(func() error {
			from, to := accounts[payer%2], accounts[1-payer%2]
			for index := 0; wakeup.Sleep(running, paymentInterval); index++ {
				payment := client.Payment{Key: fmt.Sprint(from, payer, ":", index), From: from, To: to, Amount: int64(1 + payer)}
				isRefunded := index%10 == 9
				if isRefunded {
					payment.To += "absent"
				}
				err := repeatUntilDecided(c.ctx, func() (client.Receipt, error) { return connected.Transfer(c.ctx, payment) })
				if err == nil && !isRefunded {
					paidAmounts[payer%2].Add(payment.Amount)
				} else if !isRefunded || !errors.Is(err, client.ErrDeclined) {
					return fmt.Errorf("payment=%+v has the unexpected result %w", payment, err)
				}
			}
			return nil
		})
	}
	var holdKeys []string
	for _, runStep := range []func(){
		func() { c.runCommand(c.current, "hold-format") },
		func() { c.rollOut(c.current) },
		c.failOver,
		func() { c.rollOut(c.release) },
		func() { c.runCommand(c.release, "reconcile") },
		func() { c.rollOut(c.current) },
		func() {
			c.runCommand(c.current, "release-format")
			c.waitForActivation()
			_, err := c.WaitForShard(c.ctx, 1, func(status adminapi.ShardStatus) bool { return status.FormatVersion == shard.MaxFormatVersion })
			requireNoError(t, err)
		},
		c.failOver,
	} {
		hold := client.Hold{Key: fmt.Sprint(accounts[0], "hold", len(holdKeys)), From: accounts[0], Amount: 1000, Timeout: time.Hour}
		requireNoError(t, repeatUntilDecided(c.ctx, func() (client.Receipt, error) { return connected.PlaceHold(c.ctx, hold) }))
		holdKeys = append(holdKeys, hold.Key)
		runStep()
	}
	stop()
	requireNoError(t, payers.Wait())
	for _, key := range holdKeys {
		capture := client.Capture{Key: key + "capture", HoldKey: key, To: accounts[1], Amount: 700}
		requireNoError(t, repeatUntilDecided(c.ctx, func() (client.Receipt, error) { return connected.CaptureHold(c.ctx, capture) }))
		paidAmounts[0].Add(capture.Amount)
	}
	c.runCommand(c.current, "reconcile")
	for index, key := range accounts {
		expected := paidAmounts[1-index].Load() - paidAmounts[index].Load()
		if state, err := connected.GetAccount(c.ctx, key, nil); err != nil || state.Balance != expected || state.Held != 0 || paidAmounts[1].Load() == 0 {
			t.Errorf("account=%s has state=%+v and error=%v, expected balance=%d and nothing held", key, state, err, expected)
		}
	}
	c.runCommand(c.current, "verify")
}
