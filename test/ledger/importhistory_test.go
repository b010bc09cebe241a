package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/tools/exporter"
	"example.com/cascade/internal/tools/importer"
	"example.com/cascade/internal/tools/ledgerfile"
)

const votersTopology = "../../bench/topologies/voters.yaml"

// importRun is the options of an import, and the rows that it has named.
type importRun struct {
	importer.Options
	rejections string
}

func newImportRun(t *testing.T, cluster *devcluster.Cluster, accounts, payments string) *importRun {
	directory := t.TempDir()
	run := &importRun{Options: importer.Options{
		AccountsPath: filepath.Join(directory, "accounts.csv"), PaymentsPath: filepath.Join(directory, "payments.csv"),
		AccountKeyTemplate: "{$id}", PaymentKeyTemplate: "{$from}:$id", DefaultCurrency: "EUR", OnProgress: func(string, int64, int64) {},
		Connect: func(ctx context.Context) (*client.Client, error) {
			return client.Connect(ctx, client.Options{Addresses: cluster.ListClientAddresses()})
		},
	}}
	run.OnRejection = func(rejection importer.Rejection) {
		run.rejections += fmt.Sprintf("%s:%d: %s\n", filepath.Base(rejection.Path), rejection.Line, rejection.Reason)
	}
	requireNoError(t, os.WriteFile(run.AccountsPath, []byte("id,balance\n"+accounts), 0o600))
	requireNoError(t, os.WriteFile(run.PaymentsPath, []byte("id,from,to,amount,time\n"+payments), 0o600))
	return run
}

// expectResult runs the import. expected is part of its error or of a named row, or "" for a success.
func (r *importRun) expectResult(t *testing.T, expected string) {
	t.Helper()
	r.rejections = ""
	if _, err := importer.Run(t.Context(), r.Options); (err == nil) != (expected == "") || !strings.Contains(fmt.Sprint(r.rejections, err), expected) {
		t.Fatalf("rejections=%q error=%v, expected %q", r.rejections, err, expected)
	}
}

func readStatement(t *testing.T, connected *client.Client, key string) []client.StatementLine {
	t.Helper()
	page, err := connected.GetStatement(t.Context(), key, client.StatementOptions{Count: 1000})
	requireNoError(t, err)
	return page.Lines
}

func TestImportedHistory(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{Topology: votersTopology, ShardCount: 2})
	connected := connectClient(t, cluster)

	t.Run("a retry during an import does not pay", func(t *testing.T) {
		run := newImportRun(t, cluster, "a1,90\na2,10\n", "1,a1,a2,10,1700000000\n")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		interrupted := run.Options
		interrupted.OnProgress = func(stage string, _, _ int64) {
			if stage == "checking payments" {
				cancel()
			}
		}
		if _, err := importer.Run(ctx, interrupted); !errors.Is(err, context.Canceled) {
			t.Fatalf("error=%v, expected an interruption", err)
		}
		retry := client.Payment{Key: "{a1}:1", From: "{a1}", To: "{a2}", Amount: 10}
		if receipt, err := connected.Transfer(t.Context(), retry); !errors.Is(err, client.ErrUncertain) || !strings.Contains(err.Error(), "cause=import") {
			t.Fatalf("receipt=%+v error=%v, expected cause=import", receipt, err)
		}
		run.expectResult(t, "")
		if receipt, err := connected.Transfer(t.Context(), retry); err != nil || !receipt.Duplicate {
			t.Errorf("receipt=%+v error=%v, expected a duplicate", receipt, err)
		}
		_, err := connected.Transfer(t.Context(), client.Payment{Key: "{a1}:2", From: "{a1}", To: "{a2}", Amount: 10})
		requireNoError(t, err)
	})

	t.Run("a refused payment is in neither statement", func(t *testing.T) {
		if _, err := connected.Transfer(t.Context(), client.Payment{Key: "{b1}:1", From: "{b1}", To: "{b2}", Amount: 10}); !errors.Is(err, client.ErrDeclined) {
			t.Fatalf("error=%v, expected a decline", err)
		}
		newImportRun(t, cluster, "b1,90\nb2,10\n", "1,b1,b2,10,1700000000\n").expectResult(t, `payments.csv:2: account="{b1}": NOACCOUNT`)
		run := newImportRun(t, cluster, "b1,1\nb3,10\n", "2,b1,b3,10,1700000000\n")
		run.expectResult(t, "so no payment was imported")
		run.SkipsInvalid = true
		run.expectResult(t, `payments.csv:2: account="{b1}" was refused`)
		if lines := slices.Concat(readStatement(t, connected, "{b1}"), readStatement(t, connected, "{b2}"), readStatement(t, connected, "{b3}")); len(lines) > 0 {
			t.Errorf("lines=%+v, expected none", lines)
		}
	})

	t.Run("a skipped payment shifts no balance", func(t *testing.T) {
		run := newImportRun(t, cluster, "c1,-1000\nc2,300\n", "1,c1,c2,1000,1700000000\n2,c2,closed,700,1700000002\n")
		run.SkipsInvalid = true
		run.expectResult(t, "")
		if lines := readStatement(t, connected, "{c2}"); len(lines) != 1 || lines[0].BalanceAfter != 1000 {
			t.Errorf("lines=%+v, expected one with balance_after=1000", lines)
		}
		if balance, err := connected.GetBalanceAt(t.Context(), "{c2}", time.Unix(1700000001, 0), nil); !errors.Is(err, client.ErrExpired) {
			t.Errorf("balance=%d error=%v, expected ErrExpired", balance, err)
		}
	})

	t.Run("a later import changes the past only if it is told to", func(t *testing.T) {
		const accounts = "d1,90\nd2,10\n"
		newImportRun(t, cluster, accounts, "1,d1,d2,10,1700000000\n").expectResult(t, "")
		newImportRun(t, cluster, accounts, "1,d1,d2,10,1700003600\n").expectResult(t, "the payment is stored with time_ms=1700000000000")
		run := newImportRun(t, cluster, accounts, "1,d1,d2,10,1700000000\n2,d1,d2,5,1700000001\n")
		run.expectResult(t, "--amend-history")
		run.AmendsHistory = true
		run.expectResult(t, "")
		if lines := readStatement(t, connected, "{d2}"); len(lines) != 2 {
			t.Errorf("lines=%+v, expected two", lines)
		}
	})
}

func TestImportNamesAnIDThatIsNoUUIDv7(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.Settings.PaymentIDs = config.PaymentIDsUUIDv7 }})
	payments := fmt.Sprintf("17,a,b,1,%d\n%s,a,b,1,%[1]d\n", time.Now().Unix()-1, client.NewPaymentID())
	newImportRun(t, cluster, "a,8\nb,2\n", payments).expectResult(t, `payments.csv:2: account="{a}": ERR payment_key`)
	if lines := readStatement(t, connectClient(t, cluster), "{b}"); len(lines) != 1 {
		t.Errorf("lines=%+v, expected the other payment", lines)
	}
}

// Each step is a payment, or a deposit with a payment that only the deposit covers. One slot keeps the times of both sides equal.
func TestExportImportsToTheSameStatements(t *testing.T) {
	t.Parallel()
	const seed, accountCount, stepCount, bank = 1, 6, 30, "{a}bank"
	source, random := devtest.Start(t, devcluster.Options{Topology: votersTopology}), rand.New(rand.NewPCG(seed, 0))
	connected, memos := connectClient(t, source), []string{"", "rent;=1+1", "a\r\nb", `\N`, "'-5%", `"x", y`, "\xff", " zoë "}
	keys := []string{bank}
	for index := range accountCount {
		keys = append(keys, fmt.Sprint("{a}", index))
	}
	for _, key := range keys {
		account := client.Account{Key: key, Currency: "GBp"}
		if key == bank {
			account.Floor = -1 << 40
		}
		_, err := connected.OpenAccount(t.Context(), account)
		requireNoError(t, err)
	}
	for step := range stepCount {
		index, amount := random.IntN(accountCount), 1+random.Int64N(99)
		payments := []client.Payment{
			{Key: fmt.Sprint("{a}in", step), From: bank, To: keys[1+index], Amount: amount, Memo: memos[random.IntN(len(memos))]},
			{Key: fmt.Sprint("{a}out", step), From: keys[1+index], To: "{a}0", Amount: amount, Memo: memos[random.IntN(len(memos))]},
		}
		if index == 0 {
			payments = payments[:1]
		}
		_, err := connected.TransferAtomic(t.Context(), payments...)
		requireNoError(t, err)
	}
	for _, format := range []ledgerfile.Format{ledgerfile.FormatCSV, ledgerfile.FormatJSONLines} {
		directory, destination := t.TempDir(), devtest.Start(t, devcluster.Options{Topology: votersTopology})
		run := newImportRun(t, destination, "", "")
		_, err := exporter.Run(t.Context(), exporter.Options{Directory: directory, Format: format, OnProgress: run.OnProgress, Connect: newImportRun(t, source, "", "").Connect})
		requireNoError(t, err)
		run.AccountsPath, run.PaymentsPath = filepath.Join(directory, "accounts."+string(format)), filepath.Join(directory, "payments."+string(format))
		run.AccountKeyTemplate, run.PaymentKeyTemplate = "$id", "$id"
		run.expectResult(t, "")
		imported := connectClient(t, destination)
		for _, key := range keys {
			actual, expected := readStatement(t, imported, key), readStatement(t, connected, key)
			isSame := func(a, b client.StatementLine) bool { // A line can be later than its record, whose time an export has.
				b.Time = a.Time
				return a == b
			}
			if !slices.EqualFunc(actual, expected, isSame) || len(expected) == 0 {
				t.Errorf("format=%s: key=%s has lines=%+v, expected %+v", format, key, actual, expected)
			}
		}
	}
}
