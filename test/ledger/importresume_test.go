package ledger_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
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
	requireNoError(t, os.WriteFile(options.AccountsPath, []byte("id,balance\nann,50\nbob,50\ncy,50\ndee,50\neve,50\nfay,50\n"), 0o600))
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
	for _, option := range []string{"REBLOCK", "UNBLOCKCREDITS"} {
		requireNoError(t, connected.Read(t.Context(), "CASCADE.IMPORT", "{cy}", "EUR", "KEEP", "KEEP", "50", option).Error())
	}
	pay("{ann}", "{bob}")
	expectFailure("has unblocked its remaining accounts")
	pay("{cy}", "{dee}")

	options.AmendsHistory = true
	expectFailure("refused account_count=4")
	pay("{eve}", "{fay}")
}
