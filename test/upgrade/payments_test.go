//go:build upgrade

package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

const (
	payerCount      = 8
	paymentInterval = 5 * time.Millisecond
	openingBalance  = 1_000_000_000
)

// paymentLoad sends payments through the Go client with its default options.
// Any error that reaches the application fails the test.
type paymentLoad struct {
	t      *testing.T
	ctx    context.Context
	cancel context.CancelFunc
	payers sync.WaitGroup

	mutex      sync.Mutex
	tokens     map[int]client.Token
	maxLatency time.Duration
}

func connectAsApplication(ctx context.Context, t *testing.T, cluster *devcluster.Cluster) *client.Client {
	t.Helper()
	connected, err := client.Connect(ctx, client.Options{
		Addresses: cluster.ListClientAddresses(), TLS: cluster.NewClientTLS(), Username: config.DefaultUser, Password: cluster.ReadPassword(config.DefaultUser),
	})
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func (c *mixedCluster) startPayments() *paymentLoad {
	connected := connectAsApplication(c.ctx, c.t, c.Cluster)
	reply, _ := connected.Write(c.ctx, "MSET", "{a}alice", strconv.Itoa(openingBalance), "{a}bob", "0")
	requireNoError(c.t, reply.Error())
	running, cancel := context.WithCancel(c.ctx)
	load := &paymentLoad{t: c.t, ctx: c.ctx, cancel: cancel, tokens: map[int]client.Token{}}
	for first := range payerCount {
		load.payers.Go(func() {
			for index := first; wakeup.Sleep(running, paymentInterval); index += payerCount {
				startedAt := time.Now()
				receipt, err := connected.Transfer(c.ctx, buildPayment(index))
				if err != nil {
					c.t.Errorf("payment index=%d failed: %v", index, err)
					return
				}
				load.mutex.Lock()
				load.tokens[index], load.maxLatency = receipt.Token, max(load.maxLatency, time.Since(startedAt))
				load.mutex.Unlock()
			}
		})
	}
	c.t.Cleanup(load.payers.Wait)
	load.waitForProgress()
	return load
}

func (l *paymentLoad) countPayments() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.tokens)
}

func (l *paymentLoad) waitForProgress() {
	l.t.Helper()
	for expected := l.countPayments() + 200; l.countPayments() < expected; {
		if l.t.Failed() || !wakeup.Sleep(l.ctx, paymentInterval) {
			l.t.Fatalf("payments stopped at payment_count=%d", l.countPayments())
		}
	}
}

func (l *paymentLoad) stop() {
	l.t.Helper()
	l.waitForProgress()
	l.cancel()
	l.payers.Wait()
	l.t.Logf("payment_count=%d max_latency=%v", len(l.tokens), l.maxLatency)
}

// verifyCluster expects cluster to hold each payment once, under its original token, on every replica.
func (l *paymentLoad) verifyCluster(cluster *devcluster.Cluster) {
	l.t.Helper()
	connected := connectAsApplication(l.ctx, l.t, cluster)
	var group errgroup.Group
	group.SetLimit(256)
	for index, token := range l.tokens {
		group.Go(func() error {
			receipt, err := connected.Transfer(l.ctx, buildPayment(index))
			// A token that other clusters have issued too is replaced by one that covers it.
			isReplaced := token.Epoch.IsShared() && !receipt.Token.Epoch.IsShared() && receipt.Token.Sequence > token.Sequence
			if err == nil && (!receipt.Duplicate || receipt.Token != token && !isReplaced) {
				return fmt.Errorf("repeating payment index=%d gave receipt=%+v, expected a duplicate with token=%v", index, receipt, token)
			}
			if !isReplaced {
				return err
			}
			stored, err := connected.Read(l.ctx, "HGET", buildPayment(index).Key, "gtid").ToString()
			if err == nil && stored != token.GTID.String() {
				return fmt.Errorf("payment index=%d has gtid=%s, expected token=%v", index, stored, token)
			}
			return err
		})
	}
	requireNoError(l.t, group.Wait())
	expected := []string{strconv.Itoa(openingBalance - len(l.tokens)), strconv.Itoa(len(l.tokens))}
	if actual, err := connected.Read(l.ctx, "MGET", "{a}alice", "{a}bob").AsStrSlice(); err != nil || !slices.Equal(actual, expected) {
		l.t.Errorf("balances=%v with error %v, expected %v", actual, err, expected)
	}
	operation, err := cluster.Admin.Execute(l.ctx, adminapi.Request{Kind: adminapi.KindVerify}, nil)
	requireNoError(l.t, err)
	if verification := operation.Steps[0].Verification; len(verification.Matching) != len(cluster.Config.Nodes) {
		l.t.Errorf("verification=%+v, expected every node to match", verification)
	}
}
