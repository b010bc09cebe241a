//go:build faults

package clients

import (
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestPipelineThatWaitsThroughPauseOfGatewayExecutesInOrder(t *testing.T) {
	const paymentCount, pauseDuration = 30, 2500 * time.Millisecond
	t.Parallel()
	ctx, cluster := t.Context(), devtest.Start(t, devcluster.Options{HasNoDelay: true})
	address, gateway := devtest.StartGatewayProcess(t, cluster.ListClientAddresses())
	stock := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: time.Minute})
	defer stock.Close()
	requireNoError(t, stock.SetNX(ctx, "{a}payee", 0, 0).Err())
	pipeline := stock.Pipeline()
	pipeline.SetNX(ctx, "{a}payer", paymentCount, 0)
	for index := range paymentCount {
		pipeline.Do(ctx, "TRANSFER", "{a}payment"+strconv.Itoa(index), "{a}payer", "{a}payee", 1)
	}

	requireNoError(t, gateway.Process.Signal(syscall.SIGSTOP))
	time.AfterFunc(pauseDuration, func() { _ = gateway.Process.Signal(syscall.SIGCONT) })
	time.Sleep(pauseDuration / 10) // The signal stops the threads asynchronously.
	_, err := pipeline.Exec(ctx)
	requireNoError(t, err)
	expected := []any{"0", strconv.Itoa(paymentCount)}
	if balances, err := stock.MGet(ctx, "{a}payer", "{a}payee").Result(); err != nil || !slices.Equal(balances, expected) {
		t.Fatalf("balances=%v error=%v, expected %v", balances, err, expected)
	}
}
