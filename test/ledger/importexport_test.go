package ledger_test

import (
	"context"
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/tools/exporter"
	"example.com/cascade/internal/tools/ledgerfile"
)

func readTable(t *testing.T, path string) [][]string {
	t.Helper()
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	requireNoError(t, err)
	return rows[1:]
}

// The rate limit makes the refusals independent of the machine's speed.
func TestImportContinuesInOrderAfterOverloadRefusals(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2, Configure: func(cluster *config.Cluster) {
		cluster.Security.Users = config.Accounts{{Name: "limited", Role: config.RoleReadWrite, PasswordSHA256: config.HashPassword("secret"), RateLimit: 100}}
	}})
	files := map[string]string{"password": "secret", "accounts.csv": "id,balance\n", "payments.csv": "id,from,to,amount,time\n"}
	for index := range 8 {
		files["accounts.csv"] += fmt.Sprintf("c%d,1000\n", index)
	}
	for index := range 400 {
		files["payments.csv"] += fmt.Sprintf("%d,c%d,c%d,1,%d\n", index, index%8, (index+1)%8, 1_700_000_000+index)
	}
	command := exec.CommandContext(t.Context(), devtest.BuildBinary(t), strings.Fields("import --accounts accounts.csv --payments payments.csv --currency EUR "+
		"--account-key {$id} --payment-key {$from}:$id --user limited --user-password-file password --address "+strings.Join(cluster.ListClientAddresses(), ","))...)
	command.Dir = t.TempDir()
	for name, text := range files {
		requireNoError(t, os.WriteFile(filepath.Join(command.Dir, name), []byte(text), 0o600))
	}
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "imported 408 rows") {
		t.Errorf("output=%q error=%v, expected 408 imported rows", output, err)
	}
}

func TestImportAndExport(t *testing.T) {
	t.Parallel()
	const accountCount, openingBalance = 40, 100_000
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2})
	connected, directory := connectClient(t, cluster), t.TempDir()
	accounts, payments := "Account;Balance\n", "id;from_account;to_account;amount;created_at;memo\n"
	for index := range accountCount {
		accounts += fmt.Sprintf("c%d;1.000,00\n", index)
	}
	// Each account pays and gets 0.10 at each of ten times. The newest is first.
	for index := 10*accountCount - 1; index >= 0; index-- {
		payments += fmt.Sprintf("%d;c%d;c%d;0,10;2020-01-%02d 12:00:00+01;m%[1]d\n", index, index%accountCount, (index+1)%accountCount, 1+index/accountCount)
	}
	runImport := func(payments string, arguments ...string) (string, error) {
		requireNoError(t, os.WriteFile(filepath.Join(directory, "accounts.csv"), []byte(accounts), 0o600))
		requireNoError(t, os.WriteFile(filepath.Join(directory, "payments.csv"), []byte(payments), 0o600))
		command := exec.CommandContext(t.Context(), devtest.BuildBinary(t), append(strings.Fields("import --accounts accounts.csv --payments payments.csv --currency EUR --decimals 2 --decimal-comma "+
			"--account-key {$id} --payment-key {$from}:old:$id --address "+strings.Join(cluster.ListClientAddresses(), ",")), arguments...)...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		return strings.Join(strings.Fields(string(output)), " "), err
	}

	t.Run("an import names invalid rows, and a second run completes it", func(t *testing.T) {
		invalid := payments + "x;c1;nobody;1;2020-01-01 12:00:00+01;\n"
		if output, err := runImport(invalid); err == nil || !strings.Contains(output, `payments.csv:402: to="nobody"`) || connected.Read(t.Context(), "GET", "{c1}").Error() == nil {
			t.Fatalf("output=%q error=%v, expected a refusal without a write", output, err)
		}
		for _, expected := range []string{"imported 440 rows", "of which 440 were there before"} {
			if output, err := runImport(invalid, "--skip-invalid"); err != nil || !strings.Contains(output, expected) || !strings.Contains(output, "EUR 40 400 4000 4000000 4000000") {
				t.Fatalf("output=%q error=%v, expected %q and the totals", output, err, expected)
			}
		}
		if output, err := runImport(payments + "late;c1;c2;1;2019-01-01 12:00:00+01;\n"); err == nil || !strings.Contains(output, "payments.csv:402: account=") {
			t.Errorf("output=%q error=%v, expected a refused row", output, err)
		}
		receipt, err := connected.Transfer(t.Context(), client.Payment{Key: "{c1}:old:41", From: "{c1}", To: "{c2}", Amount: 10, Memo: "m41"})
		if err != nil || !receipt.Duplicate {
			t.Errorf("receipt=%+v error=%v, expected a duplicate", receipt, err)
		}
		page, err := connected.GetStatement(t.Context(), "{c2}", client.StatementOptions{})
		expected := client.StatementLine{PaymentKey: "{c1}:old:361", Counterparty: "{c1}", Amount: 10, BalanceAfter: openingBalance + 10, Time: time.Date(2020, 1, 10, 11, 0, 0, 0, time.UTC).Local(), Memo: "m361"}
		if err != nil || len(page.Lines) != 20 || page.Lines[1] != expected {
			t.Errorf("page=%+v error=%v, expected 20 lines and the second=%+v", page, err, expected)
		}
	})

	t.Run("an export under load is a cut from which the feeds continue", func(t *testing.T) {
		var payers sync.WaitGroup
		stop := make(chan struct{})
		for range 16 {
			payers.Go(func() {
				for {
					from, to := fmt.Sprintf("{c%d}", rand.IntN(accountCount)), fmt.Sprintf("{c%d}", rand.IntN(accountCount+2)) // Some payees are absent.
					_, _ = connected.Transfer(t.Context(), client.Payment{Key: from + client.NewPaymentID(), From: from, To: to, Amount: 1 + rand.Int64N(9)})
					select {
					case <-stop:
						return
					default:
					}
				}
			})
		}
		manifests := map[string]exporter.Manifest{}
		for index := range 3 {
			output := filepath.Join(directory, strconv.Itoa(index))
			manifest, err := exporter.Run(t.Context(), exporter.Options{Directory: output, Format: ledgerfile.FormatCSV, OnProgress: func(string, int64, int64) {},
				Connect: func(ctx context.Context) (*client.Client, error) {
					return client.Connect(ctx, client.Options{Addresses: cluster.ListClientAddresses()})
				}})
			if manifests[output] = manifest; err != nil {
				t.Error(err)
			}
		}
		close(stop)
		if payers.Wait(); t.Failed() {
			return
		}
		for output, manifest := range manifests {
			// The imported payments add up to 0 for each account.
			exported, expected := map[string]int64{}, map[string]int64{}
			for _, row := range readTable(t, filepath.Join(output, "accounts.csv")) {
				exported[row[0]], _ = strconv.ParseInt(row[2], 10, 64)
				expected[row[0]] = openingBalance
			}
			for _, row := range readTable(t, filepath.Join(output, "payments.csv")) {
				amount, _ := strconv.ParseInt(row[3], 10, 64)
				if expected[row[1]] -= amount; row[6] == "ok" {
					expected[row[2]] += amount
				}
			}
			if total := manifest.Totals["EUR"]; !maps.Equal(exported, expected) || total.Balance.Int64()+total.InTransit.Int64() != accountCount*openingBalance {
				t.Fatalf("balances=%v total=%+v, but the payments give %v", exported, total, expected)
			}
			followFeeds(t, connected, manifest.Tokens, exported)
			for key, balance := range exported {
				if actual, err := connected.Read(t.Context(), "GET", key).AsInt64(); actual != balance {
					t.Errorf("key=%s has balance=%d error=%v, but the export and the feeds give %d", key, actual, err, balance)
				}
			}
		}
	})
}

// followFeeds adds the amounts of the payments after tokens to balances.
func followFeeds(t *testing.T, connected *client.Client, tokens []string, balances map[string]int64) {
	for _, text := range tokens {
		token, err := client.ParseToken(text)
		requireNoError(t, err)
		for change, err := range connected.Changes(t.Context(), token.Shard, client.ChangeOptions{After: &token}) {
			requireNoError(t, err)
			for _, step := range change.Payments {
				switch step.Status {
				case "ok":
					balances[step.From] -= step.Amount
					balances[step.To] += step.Amount
				case "sent":
					balances[step.From] -= step.Amount
				case "credited":
					balances[step.To] += step.Amount
				case "refunded":
					balances[step.From] += step.Amount
				}
			}
		}
	}
}
