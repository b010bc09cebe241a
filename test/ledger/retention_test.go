//go:build faults

package ledger_test

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/testing/devcluster"
	"example.com/cascade/internal/testing/devcluster/devtest"
)

func TestPaymentsExpireOnceOldAndArchived(t *testing.T) {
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
	sendPayment := func(key string) error {
		_, err := connected.Transfer(t.Context(), client.Payment{Key: key, From: "{a}from", To: "{a}to", Amount: 1})
		return err
	}
	waitUntilExpired := func(key string) {
		t.Helper()
		for deadline, ticks := time.Now().Add(time.Minute), time.Tick(100*time.Millisecond); !errors.Is(sendPayment(key), client.ErrExpired); <-ticks {
			if time.Now().After(deadline) {
				t.Fatalf("key=%s has not expired", key)
			}
		}
	}

	runScript(t, cluster, "MSET {a}from 100 {a}to 0 -> OK")
	requireNoError(t, sendPayment("{a}archived"))
	runCommand("backup", "--to", location)
	requireNoError(t, sendPayment("{a}unarchived"))
	waitUntilExpired("{a}archived")
	// Without the backup's limit, the second payment would expire well within this time.
	for deadline, ticks := time.Now().Add(4*time.Second), time.Tick(100*time.Millisecond); time.Now().Before(deadline); <-ticks {
		requireNoError(t, sendPayment("{a}unarchived"))
	}
	killPrimary(t, cluster)
	requireNoError(t, sendPayment("{a}unarchived"))
	runCommand("backup", "--to", location)
	waitUntilExpired("{a}unarchived")
	runScript(t, cluster, "MGET {a}from {a}to -> [98 2]")

	_, token := connected.Write(t.Context(), "SET", "{a}marker", "1")
	if count, err := connected.ReadAfter(t.Context(), token, "EXISTS", "{a}archived", "{a}unarchived").AsInt64(); count != 0 || err != nil {
		t.Errorf("a replica has record_count=%d with error=%v, expected 0", count, err)
	}
}
