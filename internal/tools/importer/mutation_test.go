package importer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/tools/ledgerfile"
)

// textParts are what a reader, a spreadsheet or a mutation may treat specially.
var textParts = []string{`"`, `""`, ",", ";", "\t", "\n", "\r\n", "\r", `\`, `\N`, "'", "=", "-", " ", "{", "}", ":", "0", "7", "e", "ë", "\xff", "\x00", "Total", "true"}

func drawText(random *rand.Rand) (text string) {
	for range random.IntN(4) {
		text += textParts[random.IntN(len(textParts))]
	}
	return text
}

// drawExport returns the files of an export, and the rows that an import must find in them.
func drawExport(t *testing.T, random *rand.Rand, format ledgerfile.Format) (files map[string]string, rows []string) {
	const accountCount, paymentCount = 5, 12
	var (
		accountsFile, paymentsFile bytes.Buffer
		keys                       []string
	)
	accounts, payments := ledgerfile.NewWriter(&accountsFile, ledgerfile.Accounts, format), ledgerfile.NewWriter(&paymentsFile, ledgerfile.Payments, format)
	for index := range accountCount {
		next := ledgerfile.Account{Key: fmt.Sprintf("{%d}%s", index, drawText(random)), Currency: "GBp", Balance: random.Int64() >> 2, Floor: -random.Int64N(99), Frozen: []string{"none", "debit", "both"}[index%3]}
		accounts.WriteAccount(next)
		keys, rows = append(keys, next.Key), append(rows, fmt.Sprintf("%#v", next))
	}
	for index := range paymentCount {
		from := random.IntN(accountCount)
		next := ledgerfile.Payment{
			Key: fmt.Sprintf("{%d}%d.%s", from, index, drawText(random)), From: keys[from], To: keys[(from+1+random.IntN(accountCount-1))%accountCount],
			Amount: 1 + random.Int64N(999), TimeMs: 1 + random.Int64N(1_700_000_000_000), Memo: drawText(random), Status: "ok", Sequence: random.Int64N(999),
		}
		payments.WritePayment(next)
		rows = append(rows, fmt.Sprintf("%#v", next))
	}
	if accounts.Flush() != nil || payments.Flush() != nil {
		t.Fatal("Flush has failed")
	}
	manifest := fmt.Sprintf(`{"tokens": ["0:1:2"], "totals": {"GBp": {"account_count": %d}}, "payment_count": %d}`, accountCount, paymentCount)
	return map[string]string{"accounts": accountsFile.String(), "payments": paymentsFile.String(), "manifest.json": manifest}, rows
}

// readRows returns the rows that an import would send, or why it would send none.
func readRows(t *testing.T, options Options) (rows []string, err error) {
	options.PaymentKeyTemplate = "$id"
	options.OnRejection = func(rejection Rejection) { err = fmt.Errorf("%+v", rejection) }
	i := newImporter(options)
	if checkErr := i.checkFiles(t.Context()); checkErr != nil {
		return nil, checkErr
	} else if err != nil {
		return nil, err
	}
	for _, next := range i.accounts {
		rows = append(rows, fmt.Sprintf("%#v", next.Account))
	}
	err = i.visitMovedPayments(t.Context(), func(next payment) {
		rows = append(rows, fmt.Sprintf("%#v", ledgerfile.Payment{Key: next.key, From: next.from.Key, To: next.to.Key, Amount: next.amount, TimeMs: next.timeMs, Memo: next.memo, Status: "ok", Sequence: next.rank}))
	})
	return rows, err
}

// mutateText inserts, replaces or deletes a few bytes, cuts off the end, or deletes, repeats or moves a line.
func mutateText(random *rand.Rand, text string) string {
	offset, lines := random.IntN(len(text)), strings.SplitAfter(text, "\n")
	lineIndex := random.IntN(len(lines))
	line, part := lines[lineIndex], textParts[random.IntN(len(textParts))]
	switch random.IntN(10) {
	case 0:
		return text[:offset]
	case 1:
		return strings.Join(slices.Delete(lines, lineIndex, lineIndex+1), "")
	case 2:
		return strings.Join(slices.Insert(lines, random.IntN(len(lines)), line), "")
	case 3:
		lines = slices.Delete(lines, lineIndex, lineIndex+1)
		return strings.Join(slices.Insert(lines, random.IntN(len(lines)), line), "")
	case 4, 5:
		return text[:offset] + text[min(offset+1+random.IntN(3), len(text)):]
	case 6, 7:
		return text[:offset] + part + text[offset+1:]
	default:
		return text[:offset] + part + text[offset:]
	}
}

func TestMutatedExportIsRefusedOrChangesOneRow(t *testing.T) {
	const seedCount, mutationCount = 12, 45
	refusedCount, changedCount := 0, 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		files, expected := drawExport(t, random, []ledgerfile.Format{ledgerfile.FormatCSV, ledgerfile.FormatCSV, ledgerfile.FormatJSONLines}[seed%3])
		if rows, err := readRows(t, writeFiles(t, t.TempDir(), files)); err != nil || !slices.Equal(rows, expected) {
			t.Fatalf("seed=%d: files=%q give rows=%q error=%v, expected %q", seed, files, rows, err, expected)
		}
		for index := range mutationCount {
			name := []string{"accounts", "payments", "payments"}[index%3]
			original := files[name]
			files[name] = mutateText(random, original)
			rows, err := readRows(t, writeFiles(t, t.TempDir(), files))
			changed := slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return slices.Contains(expected, row) })
			if err != nil {
				refusedCount++
			} else if changedCount += len(changed); len(rows) != len(expected) || len(changed) > 1 {
				t.Fatalf("seed=%d: file=%q, mutated to %q, gives row_count=%d with changed_rows=%q", seed, original, files[name], len(rows), changed)
			}
			files[name] = original
		}
	}
	if refusedCount == 0 || changedCount == 0 {
		t.Errorf("refused_count=%d changed_count=%d, expected mutations of both kinds", refusedCount, changedCount)
	}
}
