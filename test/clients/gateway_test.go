//go:build faults

package clients

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startGateway returns the address of a gateway that presents a node's certificate.
func startGateway(t testing.TB, cluster *devcluster.Cluster) string {
	files := network.NewFiles(cluster.Config.Security.TLSDirectory, cluster.Config.Nodes[0].ID)
	return devtest.StartGateway(t, cluster.ListClientAddresses(), "--ca-file", files.Authority,
		"--user-password-file", config.GetPasswordPath(cluster.Directory, config.DefaultUser),
		"--cert-file", files.Certificate, "--key-file", files.Key)
}

func TestGatewayRefusesPlaintextBeyondLoopback(t *testing.T) {
	output, err := exec.Command(devtest.BuildBinary(t), "gateway", "--listen", ":0", "--address", "").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "--cert-file") {
		t.Errorf("error=%v output=%q, expected a refusal that names --cert-file", err, output)
	}
}

func TestPaymentsPassSilentPrimaryOverTLS(t *testing.T) {
	t.Parallel()
	const payerCount, paymentsPerPhase = 20, 2000
	cluster := devtest.Start(t, devcluster.Options{IsSecure: true})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	user, password := config.DefaultUser, cluster.ReadPassword(config.DefaultUser)
	stock := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{startGateway(t, cluster)}, Username: user, Password: password, TLSConfig: cluster.NewClientTLS()})
	defer stock.Close()
	direct, err := client.Connect(ctx, client.Options{Addresses: cluster.ListClientAddresses(), Username: user, Password: password, TLS: cluster.NewClientTLS()})
	requireNoError(t, err)
	defer direct.Close()
	requireNoError(t, errors.Join(stock.SetNX(ctx, "{a}from", 1<<40, 0).Err(), stock.SetNX(ctx, "{a}to", 0, 0).Err()))

	var paidCount atomic.Int64
	var isMeasuring, isStopping atomic.Bool
	payers, payingContext := errgroup.WithContext(ctx)
	longestWaits := map[string][]time.Duration{}
	for name, pay := range map[string]func(key string) error{
		"go-redis through the gateway": func(key string) error {
			return stock.FCall(ctx, "transfer", []string{key, "{a}from", "{a}to"}, 1).Err()
		},
		"the Go client": func(key string) error {
			_, err := direct.Transfer(ctx, client.Payment{Key: key, From: "{a}from", To: "{a}to", Amount: 1})
			return err
		},
	} {
		waits := make([]time.Duration, payerCount)
		longestWaits[name] = waits
		for payer := range payerCount {
			payers.Go(func() error {
				for ; !isStopping.Load(); paidCount.Add(1) {
					start := time.Now()
					if err := pay("{a}" + rand.Text()); err != nil {
						return fmt.Errorf("%s: %w", name, err)
					}
					if isMeasuring.Load() {
						waits[payer] = max(waits[payer], time.Since(start))
					}
				}
				return nil
			})
		}
	}
	waitForPayments := func() {
		for count := paidCount.Load() + paymentsPerPhase; paidCount.Load() < count && wakeup.Sleep(payingContext, time.Millisecond); {
		}
	}
	waitForPayments()
	primary, err := cluster.WaitForPrimary(ctx, 0)
	requireNoError(t, err)
	requireNoError(t, cluster.Kill(devcluster.TargetControllers))
	isMeasuring.Store(true)
	requireNoError(t, cluster.Pause(primary.ID))
	waitForPayments()
	isStopping.Store(true)
	requireNoError(t, payers.Wait())
	if balance, err := stock.Get(ctx, "{a}to").Int64(); balance != paidCount.Load() {
		t.Errorf("balance=%d error=%v, expected payment_count=%d", balance, err, paidCount.Load())
	}
	for name, waits := range longestWaits {
		t.Logf("longest payment of %s: %v", name, slices.Max(waits))
	}
}
