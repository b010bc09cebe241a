//go:build faults

package ledger_test

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func TestPaymentsExpireOnceOldAndArchived(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Configure: func(cluster *config.Cluster) {
		cluster.Settings.PaymentRetention = config.Retention(time.Second)
	}})
	connected, location := connectClient(t, cluster), t.TempDir()
	runCommand := func(arguments ...string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), devtest.BuildBinary(t), append(arguments, "--dir", cluster.Directory)...)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	newPayment := func(key string) client.Payment {
		return client.Payment{Key: key, From: "{a}from", To: "{a}to", Amount: 1}
	}
	sendPayment := func(key string) error {
		_, err := connected.Transfer(t.Context(), newPayment(key))
		return err
	}

	runScript(t, cluster, "MSET {a}from 100 {a}to 0 -> OK")
	requireNoError(t, sendPayment("{a}archived"))
	runCommand("backup", "--to", location)
	requireNoError(t, sendPayment("{a}unarchived"))
	waitUntilExpired(t, connected, newPayment("{a}archived"))
	// Without the backup's limit, the second payment would expire well within this time.
	for deadline, ticks := time.Now().Add(4*time.Second), time.Tick(100*time.Millisecond); time.Now().Before(deadline); <-ticks {
		requireNoError(t, sendPayment("{a}unarchived"))
	}
	killPrimary(t, cluster)
	requireNoError(t, sendPayment("{a}unarchived"))
	runCommand("backup", "--to", location)
	waitUntilExpired(t, connected, newPayment("{a}unarchived"))
	runScript(t, cluster, "MGET {a}from {a}to -> [98 2]")

	_, token := connected.Write(t.Context(), "SET", "{a}marker", "1")
	if count, err := connected.ReadAfter(t.Context(), token, "EXISTS", "{a}archived", "{a}unarchived").AsInt64(); count != 0 || err != nil {
		t.Errorf("a replica has record_count=%d with error=%v, expected 0", count, err)
	}
}

func TestTimeOrderedPaymentsExpireWithoutDigests(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite, Configure: func(cluster *config.Cluster) {
		cluster.Settings.PaymentRetention, cluster.Settings.PaymentIDs = config.Retention(4*time.Second), config.PaymentIDsUUIDv7
	}})
	runScript(t, cluster, `
		MSET {a}from 100 {a}to 0 -> OK
		TRANSFER {a}17 {a}from {a}to 1 -> does not end in a UUIDv7
		TRANSFER {a}ffffffff-0000-7000-8000-000000000000 {a}from {a}to 1 -> in the future`)
	connected := connectClient(t, cluster)
	payment := client.Payment{Key: "{a}" + client.NewPaymentID(), From: "{a}from", To: "{a}to", Amount: 1}
	waitUntilExpired(t, connected, payment)
	killPrimary(t, cluster)
	runScript(t, cluster, fmt.Sprintf(`
		TRANSFER %[1]s {a}from {a}to 1 -> EXPIRED
		SET %[1]s reused -> OK
		DEL %[1]s
		TRANSFER %[1]s {a}from {a}to 1 -> EXPIRED
		MGET {a}from {a}to -> [99 1]`, payment.Key))
}

// waitUntilExpired repeats payment until it gets client.ErrExpired.
func waitUntilExpired(t *testing.T, connected *client.Client, payment client.Payment) {
	t.Helper()
	for deadline, ticks := time.Now().Add(time.Minute), time.Tick(100*time.Millisecond); time.Now().Before(deadline); <-ticks {
		if _, err := connected.Transfer(t.Context(), payment); errors.Is(err, client.ErrExpired) {
			return
		}
	}
	t.Fatalf("key=%s has not expired", payment.Key)
}
