package ledgerfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"
)

// exponentPattern matches a JSON number with an exponent that can yield a 64-bit amount.
var exponentPattern = regexp.MustCompile(`^-?[\d.]{1,17}[eE][-+]?0?\d{1,2}$`)

// objectReader reads JSON lines.
type objectReader struct {
	*reader
	// layout is that of the last valid object.
	layout
	// names and values are the members of the current object, in its order. A value is JSON.
	names  []string
	values [][]byte
}

func (r *reader) readObjects(yield func(Row) bool) error {
	o := &objectReader{reader: r}
	for {
		line, err := r.readLine()
		switch line = bytes.TrimSpace(line); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(line) == 0:
			continue
		}
		row := Row{Line: r.lineCount, Fields: r.fields, Err: o.splitMembers(line)}
		if row.Err == nil && (o.positions == nil || !slices.Equal(o.names, o.headers)) {
			row.Err = o.updateLayout()
		}
		if row.IsMalformed = row.Err != nil; !row.IsMalformed {
			row.columnMask, row.Err = o.columnMask, cmp.Or(o.copyFields(), r.decodeTexts())
			for _, position := range o.currencyCandidates {
				err = cmp.Or(err, r.checkIgnoredCurrency(o.names[position], string(o.values[position])))
			}
		}
		if err != nil || !yield(row) {
			return err
		}
	}
}

// splitMembers keeps both of two members with one name, of which a map would drop the first.
func (o *objectReader) splitMembers(line []byte) error {
	if !utf8.Valid(line) {
		return errors.New("it is not UTF-8; pass the file's --encoding, such as windows-1252")
	}
	if line[0] != '{' || !json.Valid(line) {
		return errors.New("it is not one JSON object")
	}
	o.names, o.values = o.names[:0], o.values[:0]
	for remaining := bytes.TrimSpace(line[1:]); len(remaining) > 0 && remaining[0] != '}'; remaining = bytes.TrimLeft(remaining, ", \t") {
		var (
			name  string
			value json.RawMessage
			err   error
		)
		if remaining, err = json.Parse(remaining, &name, 0); err == nil {
			remaining, err = json.Parse(bytes.TrimLeft(remaining, ": \t"), &value, json.DontCopyRawMessage)
		}
		if err != nil {
			return err
		}
		o.names, o.values = append(o.names, name), append(o.values, value)
	}
	return nil
}

func (o *objectReader) updateLayout() error {
	found, err := o.findLayout(slices.Clone(o.names))
	if len(found.missing) > 0 {
		return fmt.Errorf("its fields=%.40q lack %q; name a field with --account-column or --payment-column NAME=FIELD", o.names, found.missing)
	}
	if err == nil {
		o.layout = found
		o.reportLayout(&found)
	}
	return err
}

// copyFields keeps the text of a number, which may exceed the precision of a float.
func (o *objectReader) copyFields() error {
	for index, position := range o.positions {
		if o.fields[index] = ""; position < 0 {
			continue
		}
		switch value := o.values[position]; {
		case value[0] == '"' || value[0] == 'n':
			if err := json.Unmarshal(value, &o.fields[index]); err != nil {
				return err
			}
		case o.schema[index].isNumber && bytes.ContainsAny(value, "eE"):
			o.fields[index] = expandExponent(string(value))
		default:
			o.fields[index] = string(value)
		}
	}
	return nil
}

// expandExponent returns number without its exponent, unless it is so large that a float may have rounded it.
func expandExponent(number string) string {
	const exactBitCount = 53
	if !exponentPattern.MatchString(number) {
		return number
	}
	exact, isValid := new(big.Rat).SetString(number)
	if !isValid || exact.Num().BitLen() > exactBitCount {
		return number
	}
	digitCount, _ := exact.FloatPrec() // A decimal number has a finite one.
	return exact.FloatString(digitCount)
}
