package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/tools/ledgerfile"
)

const totalLabels = `(grand ?|sub[- ]?)?total(s|e|es|en)?|totaal|sum|summe|suma|somme|somma|(gesamt|zwischen|teil|end)(summe|ergebnis|betrag|saldo)|(ins)?gesamt|ergebnis|razem|итого|合計|合计|总计`

var (
	// totalPattern matches the label of a row that may sum the others, such as "Total Result" or "EUR Total".
	totalPattern = regexp.MustCompile(`(?i)^(` + totalLabels + `)(:? .*|:)?$| (` + totalLabels + `):?$`)
	// placeholderPattern matches what programs write for a missing value.
	placeholderPattern = regexp.MustCompile(`(?i)^(null|nil|none|nan|n/?a|<na>|undefined|#.*|[-?]+)$`)
)

// account is a valid row of the accounts file.
type account struct {
	ledgerfile.Account
	line int
	// hasFloor and hasFrozen are false if the file lacks that column.
	hasFloor, hasFrozen bool
	// Only the account's lane changes these. isNew says that this run has imported it first, so that it has no history yet.
	isRejected, isNew bool
	// status is that of the account's first reply.
	status string
	// storedLineCount counts the lines of its history that the cluster has accepted.
	storedLineCount int64
	// historyBalance is the balance before the next payment to be sent. It starts as Balance less all payments.
	historyBalance int64
	// gapTimeMs is the time of the last payment that is left out since the last line, or 0.
	gapTimeMs int64
}

// buildCommand leaves the floor and the freeze as they are, unless setsSettings.
func (a *account) buildCommand(setsSettings bool, options ...string) []string {
	floor, frozen := command.ImportKeep, command.ImportKeep
	if setsSettings && a.hasFloor {
		floor = strconv.FormatInt(a.Floor, 10)
	}
	if setsSettings && a.hasFrozen {
		frozen = a.Frozen
	}
	return append([]string{"CASCADE.IMPORT", a.Key, a.Currency, floor, frozen, strconv.FormatInt(a.Balance, 10)}, options...)
}

func (i *importer) addAccount(row ledgerfile.Row) error {
	if row.Err != nil {
		return row.Err
	}
	id, fields := strings.Clone(row.Fields[ledgerfile.AccountKey]), row.Fields
	balance, balanceErr := i.parseAmount("balance", fields[ledgerfile.AccountBalance])
	floor, floorErr := i.parseAmount("floor", cmp.Or(fields[ledgerfile.AccountFloor], "0"))
	added := &account{line: row.Line, historyBalance: balance, hasFloor: row.HasColumn(ledgerfile.AccountFloor), hasFrozen: row.HasColumn(ledgerfile.AccountFrozen), Account: ledgerfile.Account{
		Key: strings.ReplaceAll(i.AccountKeyTemplate, "$id", id), Currency: strings.Clone(cmp.Or(fields[ledgerfile.AccountCurrency], i.DefaultCurrency)), Balance: balance, Floor: floor,
	}}
	switch added.Frozen = strings.Clone(strings.ToLower(fields[ledgerfile.AccountFrozen])); added.Frozen {
	case "", "f", "false", "no", "0":
		added.Frozen = "none"
	case "t", "true", "yes", "1":
		added.Frozen = "both"
	}
	foldedCurrency := strings.ToUpper(strings.Trim(added.Currency, ".,;:"))
	switch err, spelling := cmp.Or(i.checkID(id), balanceErr, floorErr), i.currencies[foldedCurrency]; {
	case err != nil:
		return err
	case !command.IsCurrencyCode([]byte(added.Currency)):
		return fmt.Errorf("currency=%.40q is not 1 to %d printable ASCII characters; --currency gives a default", added.Currency, command.MaxCurrencySize)
	case !slices.Contains([]string{"none", "debit", "credit", "both"}, added.Frozen):
		return fmt.Errorf("frozen=%.40q is not none, debit, credit or both", added.Frozen)
	case i.accountsByID[id] != nil:
		return fmt.Errorf("key=%q repeats line=%d", id, i.accountsByID[id].line)
	case i.IsVerbatim || i.manifest != nil:
	case totalPattern.MatchString(id):
		return fmt.Errorf("key=%q may label a row of totals; delete that row, or pass --verbatim if it is an account", id)
	case spelling == "" && placeholderPattern.MatchString(added.Currency):
		return fmt.Errorf("currency=%q may stand for a missing value; correct it, or pass --verbatim if it is a currency", added.Currency)
	case spelling != "" && spelling != added.Currency:
		return fmt.Errorf("currency=%q is spelled %q in an earlier row; correct it, or pass --verbatim if those are two currencies", added.Currency, spelling)
	}
	i.accountsByID[id], i.accounts, i.currencies[foldedCurrency] = added, append(i.accounts, added), added.Currency
	return nil
}
