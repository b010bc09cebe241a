//go:build faults

package clients

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// The limit makes the refusals independent of the machine's speed.
func TestAccountAboveItsLimitIsRefusedInOrder(t *testing.T) {
	const rateLimit, batchLength = 50, 2000
	cluster := devtest.Start(t, devcluster.Options{Configure: func(cluster *config.Cluster) {
		cluster.Security.Users = config.Accounts{
			{Name: "other", Role: config.RolePayments, PasswordSHA256: config.HashPassword("secret")},
			{Name: "limited", Role: config.RolePayments, PasswordSHA256: config.HashPassword("secret"), RateLimit: rateLimit},
		}
	}})
	options := bench.NewDevOptions(cluster)
	options.AccountCount, options.Client.Username, options.Client.Password = 100, "other", "secret"
	other, err := bench.Open(t.Context(), options)
	requireNoError(t, err)
	defer other.Close()
	run, err := other.Start(t.Context(), bench.Schedule{Rate: 200})
	requireNoError(t, err)

	options.Client.Username = "limited"
	limited, err := client.Connect(t.Context(), options.Client)
	requireNoError(t, err)
	defer limited.Close()
	reply, _ := limited.Write(t.Context(), "MSET", "{x}0", "1", "{x}1", "0")
	requireNoError(t, reply.Error())
	// One unit goes back and forth, so a payment that overtakes a refused one is declined.
	payments := make([]client.Payment, batchLength)
	for index := range payments {
		payments[index] = client.Payment{Key: fmt.Sprint("{x}p", index), From: fmt.Sprint("{x}", index%2), To: fmt.Sprint("{x}", 1-index%2), Amount: 1}
	}
	paidCount := 0
	for ; paidCount < 2*rateLimit; time.Sleep(100 * time.Millisecond) {
		results := limited.TransferBatch(t.Context(), payments[paidCount:])
		firstRefused := slices.IndexFunc(results, func(result client.TransferResult) bool { return result.Err != nil })
		if firstRefused < 0 {
			t.Fatalf("all of %d payments have passed rate_limit=%d", len(results), rateLimit)
		}
		for index, result := range results[firstRefused:] {
			if !errors.Is(result.Err, client.ErrOverloaded) || !strings.Contains(result.Err.Error(), "UNCERTAIN cause=overload") {
				t.Fatalf("index=%d after a refusal has error=%v", paidCount+firstRefused+index, result.Err)
			}
		}
		paidCount += firstRefused
	}
	if result := run.Stop(); result.FailedCount > 0 {
		t.Errorf("the other account has failed_count=%d: %s", result.FailedCount, result.LastError)
	}
	_, err = other.Check(t.Context())
	requireNoError(t, err)
}
