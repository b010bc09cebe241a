//go:build upgrade

package upgrade

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/model/config"
)

// The payments role sends transactions as MULTI before format version 5, and as ATOMIC afterwards.
func TestPaymentsRoleHasTransactionsThroughoutUpgrade(t *testing.T) {
	runOnRollingReleases(t, func(t *testing.T, c *mixedCluster) {
		options := checker.Options{ShardCount: 1, Rate: 100, TLS: c.NewClientTLS(), Username: config.DefaultUser, Password: c.ReadPassword(config.DefaultUser)}
		for _, node := range c.Config.Nodes {
			options.Nodes = append(options.Nodes, checker.Node{ID: node.ID, Address: node.Client.Address})
		}
		recorder, err := checker.StartRecorder(c.ctx, options)
		requireNoError(t, err)
		defer recorder.StopLoad()
		connected := connectAsApplication(c.ctx, t, c.Cluster)
		reply, _ := connected.Write(c.ctx, "MSET", "{t}from", "1000000", "{t}to", "0", "{t}fees", "0")
		requireNoError(t, reply.Error())
		paymentCount := 0
		sendPayment := func() error {
			paymentCount++
			_, err := connected.TransferAtomic(c.ctx,
				client.Payment{Key: fmt.Sprint("{t}payment", paymentCount), From: "{t}from", To: "{t}to", Amount: 1},
				client.Payment{Key: fmt.Sprint("{t}fee", paymentCount), From: "{t}from", To: "{t}fees", Amount: 1})
			return err
		}
		ctx, stop := context.WithCancel(c.ctx)
		defer stop()
		var payer errgroup.Group
		payer.Go(func() (err error) {
			for err == nil && wakeup.Sleep(ctx, 5*time.Millisecond) {
				err = sendPayment()
			}
			return err
		})

		c.rollOut(c.current)
		c.waitForActivation()
		_, err = recorder.WaitForOperation(c.ctx, func(o checker.Operation) bool { return o.Expected != nil && o.Outcome == checker.OutcomeOK })
		requireNoError(t, err)
		stop()
		requireNoError(t, payer.Wait())
		requireNoError(t, sendPayment())

		balances, err := connected.Read(c.ctx, "MGET", "{t}to", "{t}fees").AsIntSlice()
		if err != nil || balances[0] != int64(paymentCount) || balances[1] != balances[0] {
			t.Errorf("balances=%v error=%v, expected payment_count=%d in both", balances, err, paymentCount)
		}
		record, err := recorder.Finish(c.ctx, time.Minute)
		requireNoError(t, err)
		if report := checker.Check(record, checker.DefaultLimits); len(report.Violations) > 0 {
			t.Error(report)
		}
	})
}
