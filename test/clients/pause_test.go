//go:build faults

package clients

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/testing/skiptest"
)

// The gateway refuses the deposit, because the client may have re-sent a pipeline that has waited through its pause.
func TestPausedGatewayDeclinesNoPaymentAfterRefusedDeposit(t *testing.T) {
	const paymentCount, pauseDuration = 30, 2500 * time.Millisecond
	ctx, cluster := t.Context(), startManualCluster(t)
	address, gateway := devtest.StartGatewayProcess(t, cluster.ListClientAddresses())
	stock := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: time.Minute})
	defer stock.Close()
	requireNoError(t, stock.MSet(ctx, "{a}payer", 0, "{a}payee", 0).Err())
	sendPipeline := func() ([]redis.Cmder, error) {
		pipeline := stock.Pipeline()
		pipeline.IncrBy(ctx, "{a}payer", paymentCount)
		for index := range paymentCount {
			pipeline.Do(ctx, "TRANSFER", "{a}payment"+strconv.Itoa(index), "{a}payer", "{a}payee", 1)
		}
		return pipeline.Exec(ctx)
	}
	expectBalances := func(expected ...any) {
		t.Helper()
		if balances, err := stock.MGet(ctx, "{a}payer", "{a}payee").Result(); err != nil || !slices.Equal(balances, expected) {
			t.Fatalf("balances=%v error=%v, expected %v", balances, err, expected)
		}
	}

	requireNoError(t, gateway.Process.Signal(syscall.SIGSTOP))
	time.AfterFunc(pauseDuration, func() { _ = gateway.Process.Signal(syscall.SIGCONT) })
	time.Sleep(pauseDuration / 10) // The signal stops the threads asynchronously.
	results, err := sendPipeline()
	if err == nil {
		expectBalances("0", strconv.Itoa(paymentCount))
		skiptest.SkipUnsupported(t, "the gateway read the pipeline too long after its pause to refuse the deposit")
	}
	for _, result := range results {
		if err := result.Err(); err == nil || !strings.HasPrefix(err.Error(), "UNCERTAIN") || !strings.Contains(err.Error(), "paused") {
			t.Fatalf("%v, expected UNCERTAIN for the pause", result)
		}
	}
	expectBalances("0", "0")

	time.Sleep(pauseDuration) // The gateway distrusts its input for 0.5 s after the pause.
	_, err = sendPipeline()
	requireNoError(t, err)
	expectBalances("0", strconv.Itoa(paymentCount))
}
