//go:build faults

package clients

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/testing/devcluster/devtest"
)

// The gateway refuses the deposit, because the client may have re-sent a pipeline that has waited through its pause.
func TestPausedGatewayDeclinesNoPaymentAfterRefusedDeposit(t *testing.T) {
	const paymentCount, pauseDuration = 30, 2500 * time.Millisecond
	ctx, cluster := t.Context(), startManualCluster(t)
	address, gateway := devtest.StartGatewayProcess(t, cluster.ListClientAddresses())
	stock := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: time.Minute})
	defer stock.Close()
	requireNoError(t, stock.MSet(ctx, "{a}payer", 0, "{a}payee", 0).Err())
	pipeline := stock.Pipeline()
	pipeline.IncrBy(ctx, "{a}payer", paymentCount)
	for index := range paymentCount {
		pipeline.Do(ctx, "TRANSFER", "{a}payment"+strconv.Itoa(index), "{a}payer", "{a}payee", 1)
	}

	requireNoError(t, gateway.Process.Signal(syscall.SIGSTOP))
	time.AfterFunc(pauseDuration, func() { _ = gateway.Process.Signal(syscall.SIGCONT) })
	time.Sleep(pauseDuration / 10) // The signal stops the threads asynchronously.
	results, _ := pipeline.Exec(ctx)
	for _, result := range results {
		if err := result.Err(); err != nil && !strings.HasPrefix(err.Error(), "UNCERTAIN") {
			t.Fatalf("%v, expected a success or UNCERTAIN", result)
		}
	}
}
