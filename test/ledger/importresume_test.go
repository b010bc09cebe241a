package ledger_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/tools/importer"
)

func TestRefusedRunLeavesNoCompleteAccountBlocked(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{Topology: "../../bench/topologies/three-voters.yaml", HasNoDelay: true})
	connected, directory := connectClient(t, cluster), t.TempDir()
	options := importer.Options{
		AccountsPath: filepath.Join(directory, "accounts.csv"), PaymentsPath: filepath.Join(directory, "payments.csv"),
		AccountKeyTemplate: "{$id}", PaymentKeyTemplate: "{$from}:$id", DefaultCurrency: "EUR",
		OnProgress: func(string, int64, int64) {}, OnRejection: func(importer.Rejection) {},
		Connect: func(ctx context.Context) (*client.Client, error) {
			return client.Connect(ctx, client.Options{Addresses: cluster.ListClientAddresses()})
		},
	}
	const accountRows = "id,balance\nann,50\nbob,50\ncy,50\ndee,50\neve,50\nfay,50\ngus,50\nhal,50\n"
	requireNoError(t, os.WriteFile(options.AccountsPath, []byte(accountRows), 0o600))
	requireNoError(t, os.WriteFile(options.PaymentsPath, []byte("id,from,to,amount,time\nold,ann,cy,5,1700000000\n"), 0o600))
	pay := func(from, to string) {
		t.Helper()
		_, err := connected.Transfer(t.Context(), client.Payment{Key: from + ":new", From: from, To: to, Amount: 1})
		requireNoError(t, err)
	}
	expectFailure := func(expected string) {
		t.Helper()
		if _, err := importer.Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("error=%v, expected %q", err, expected)
		}
	}
	_, err := importer.Run(t.Context(), options)
	requireNoError(t, err)
	// This is the state of a run that was interrupted before it unblocked the debits of cy.
	sendImport := func(key string, options ...string) {
		t.Helper()
		for _, option := range options {
			requireNoError(t, connected.Read(t.Context(), "CASCADE.IMPORT", key, "EUR", "KEEP", "KEEP", "50", option).Error())
		}
	}
	sendImport("{cy}", "REBLOCK", "UNBLOCKCREDITS")
	// An earlier run has opened joe, and has not sent its history.
	sendImport("{joe}", "BLOCK")
	requireNoError(t, os.WriteFile(options.AccountsPath, []byte(accountRows+"joe,50\n"), 0o600))
	pay("{ann}", "{bob}")
	expectFailure("has unblocked the accounts that an earlier one was unblocking")
	pay("{cy}", "{dee}")
	if err := connected.Read(t.Context(), "BALANCE", "{joe}", "AT", "1").Error(); err == nil || !strings.Contains(err.Error(), "STALE") {
		t.Errorf("BALANCE AT of joe has error=%v, expected that of a blocked account", err)
	}
	requireNoError(t, os.WriteFile(options.AccountsPath, []byte(accountRows), 0o600))

	options.AmendsHistory = true
	expectFailure("refused account_count=4")
	pay("{eve}", "{fay}")

	// The first payment of gus arrives during the run, and fails its check of the totals.
	sendImport("{hal}", "REBLOCK", "UNBLOCKCREDITS")
	options.AmendsHistory, options.SkipsInvalid = false, true
	requireNoError(t, os.WriteFile(options.PaymentsPath, []byte("id,from,to,amount,time\n"), 0o600))
	var paid sync.Once
	options.OnProgress = func(_ string, doneCount, totalCount int64) {
		if doneCount == totalCount && totalCount == 8 {
			paid.Do(func() { pay("{gus}", "{ann}") })
		}
	}
	expectFailure(`account="{gus}"`)
	pay("{hal}", "{ann}")
}
