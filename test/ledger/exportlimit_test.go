package ledger_test

import (
	"context"
	"io"
	"regexp"
	"slices"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/tools/exporter"
	"example.com/cascade/internal/tools/ledgerfile"
)

// An export reads one key in each of 16,384 slots.
func TestExportWaitsOutRateLimit(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Configure: func(cluster *config.Cluster) {
		cluster.Security.Users = config.Accounts{{Name: "limited", Role: config.RolePayments, PasswordSHA256: config.HashPassword("secret"), RateLimit: 2000}}
	}})
	connect := func(ctx context.Context) (*client.Client, error) {
		return client.Connect(ctx, client.Options{Addresses: cluster.ListClientAddresses(), Username: "limited", Password: "secret"})
	}
	connected, err := connect(t.Context())
	requireNoError(t, err)
	defer connected.Close()
	_, err = connected.OpenAccount(t.Context(), client.Account{Key: "{a}", Currency: "EUR"})
	requireNoError(t, err)
	// On a starved machine an export may stay below the limit, which shows nothing.
	const maxExportCount = 5
	for range maxExportCount {
		manifest, err := exporter.Run(t.Context(), exporter.Options{Directory: t.TempDir(), Format: ledgerfile.FormatCSV, Connect: connect, OnProgress: func(string, int64, int64) {}})
		if requireNoError(t, err); manifest.Totals["EUR"].AccountCount != 1 {
			t.Fatalf("total=%+v, expected one account", manifest.Totals["EUR"])
		}
		if hasRefusedForRateLimit(t, cluster) {
			return
		}
	}
	t.Errorf("no node has refused a request for its rate_limit in export_count=%d", maxExportCount)
}

var rateLimitRefusalPattern = regexp.MustCompile(`(?m)^cascade_account_requests_refused_total\{.*reason="rate_limit".*\} [1-9]`)

func hasRefusedForRateLimit(t *testing.T, cluster *devcluster.Cluster) bool {
	return slices.ContainsFunc(cluster.Config.Nodes, func(node config.Node) bool {
		response, err := cluster.Network.HTTPClient().Get(cluster.Network.URL(node.Admin.Address) + "/metrics")
		requireNoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		return rateLimitRefusalPattern.Match(metrics)
	})
}
