// Package ledgerfile reads and writes the files of `cascade import` and `cascade export`: accounts and payments, as CSV or JSON lines.
package ledgerfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Account is a row of an accounts file. A plain balance has no Currency.
type Account struct {
	Key, Currency  string
	Balance, Floor int64
	// Frozen is "none", "debit", "credit" or "both".
	Frozen string
}

// Payment is a row of a payments file.
type Payment struct {
	Key, From, To  string
	Amount, TimeMs int64
	Memo           string
	// Status is "ok", or "pending" for an amount that is in neither balance.
	Status string
	// Sequence is that of the debit in the log of the payer's shard.
	Sequence int64
}

// Column is a field of a file.
type Column struct {
	// Name is what an export calls it, and aliases are other headers for it, as normalizeHeader gives them.
	Name       string
	aliases    []string
	isRequired bool
	// isText marks a field that may hold any bytes, and isNumber one that JSON does not quote.
	isText, isNumber bool
	// isInputOnly marks a column that an export lacks.
	isInputOnly bool
}

// Schema is the columns of a file. Its column base64 says whether the texts of a row are in base64.
type Schema []Column

// The indexes of the fields of a row.
const (
	AccountKey = iota
	AccountCurrency
	AccountBalance
	AccountFloor
	AccountFrozen
)

// The indexes of the fields of a row.
const (
	PaymentKey = iota
	PaymentFrom
	PaymentTo
	PaymentAmount
	PaymentTime
	PaymentMemo
	PaymentStatus
	PaymentCurrency
	paymentBase64
	PaymentSequence
)

// The schemas of the two files.
var (
	Accounts = Schema{
		{Name: "key", aliases: []string{"account", "accountkey", "accountid", "id"}, isRequired: true, isText: true},
		{Name: "currency", aliases: currencyAliases, isText: true},
		{Name: "balance", isRequired: true, isNumber: true},
		{Name: "floor", aliases: []string{"minbalance", "minimumbalance"}, isNumber: true},
		{Name: "frozen", aliases: []string{"isfrozen"}},
		{Name: "base64"},
	}
	Payments = Schema{
		{Name: "key", aliases: []string{"paymentkey", "paymentid", "id"}, isRequired: true, isText: true},
		{Name: "from", aliases: []string{"fromkey", "fromaccount", "fromaccountid", "payer"}, isRequired: true, isText: true},
		{Name: "to", aliases: []string{"tokey", "toaccount", "toaccountid", "payee"}, isRequired: true, isText: true},
		{Name: "amount", isRequired: true, isNumber: true},
		{Name: "time", aliases: []string{"timems", "timestamp", "createdat", "date"}, isRequired: true},
		{Name: "memo", aliases: []string{"description"}, isText: true},
		{Name: "status", aliases: []string{"paymentstatus", "state"}},
		{Name: "currency", aliases: currencyAliases, isInputOnly: true},
		{Name: "base64"},
		{Name: "log_sequence", isNumber: true},
	}
	currencyAliases = []string{"currencycode", "ccy"}
)

// findColumn returns the index of the column with name, or -1.
func (s Schema) findColumn(name string) int {
	return slices.IndexFunc(s, func(column Column) bool { return column.Name == name })
}

// CheckNames refuses a Dialect.Headers that names no column.
func (s Schema) CheckNames(headers map[string]string) error {
	for name := range headers {
		if s.findColumn(name) < 0 {
			return fmt.Errorf("column=%q is unknown; expected one of %q", name, s.listNames())
		}
	}
	return nil
}

func (s Schema) listNames() (names []string) {
	for _, column := range s {
		names = append(names, column.Name)
	}
	return names
}

// normalizeHeader keeps the letters and digits, in lower case.
func normalizeHeader(header string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, header)
}

// formulaPattern matches what a spreadsheet would evaluate, after any apostrophes. A CSV file has one more of those before it.
var formulaPattern = regexp.MustCompile(`^'*[-=+@\t]`)

// innerFormulaPattern matches a formula that gets a cell of its own if a spreadsheet splits at another separator than the comma.
// Quotes do not prevent that, because they then do not start a field.
var innerFormulaPattern = regexp.MustCompile(`[;|\t\n][\s"]*[-=+@]|\s"*=`)

func hasInnerFormula(text string) bool {
	return strings.ContainsAny(text, ";|\t\n=") && innerFormulaPattern.MatchString(text)
}

func escapeFormula(text string) string {
	if text != "" && strings.IndexByte("'-=+@\t", text[0]) >= 0 && formulaPattern.MatchString(text) {
		return "'" + text
	}
	return text
}

func unescapeFormula(text string) string {
	if strings.HasPrefix(text, "'") && formulaPattern.MatchString(text) {
		return text[1:]
	}
	return text
}
