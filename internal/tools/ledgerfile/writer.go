package ledgerfile

import (
	"bufio"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"
)

// Format is the kind of a file, and its extension.
type Format string

// The formats.
const (
	FormatCSV       Format = "csv"
	FormatJSONLines Format = "jsonl"
)

// Writer writes one file. Flush reports any failure.
type Writer struct {
	schema      Schema
	output      *bufio.Writer
	base64Index int
	// table is nil for JSON lines.
	table *csv.Writer
}

// NewWriter starts a file with its header.
func NewWriter(output io.Writer, schema Schema, format Format) *Writer {
	const bufferSize = 256 << 10
	schema = slices.DeleteFunc(slices.Clone(schema), func(column Column) bool { return column.isInputOnly })
	w := &Writer{schema: schema, output: bufio.NewWriterSize(output, bufferSize), base64Index: schema.findColumn("base64")}
	if format == FormatCSV {
		w.table = csv.NewWriter(w.output)
		_ = w.table.Write(schema.listNames()) // The error stays in output.
	}
	return w
}

// WriteAccount needs the schema Accounts.
func (w *Writer) WriteAccount(a Account) {
	w.writeRow(a.Key, a.Currency, strconv.FormatInt(a.Balance, 10), strconv.FormatInt(a.Floor, 10), a.Frozen, "")
}

// WritePayment needs the schema Payments.
func (w *Writer) WritePayment(p Payment) {
	w.writeRow(p.Key, p.From, p.To, strconv.FormatInt(p.Amount, 10), time.UnixMilli(p.TimeMs).UTC().Format("2006-01-02T15:04:05.000Z"), p.Memo, p.Status, "", strconv.FormatInt(p.Sequence, 10))
}

// needsBase64 reports whether a reader would change or refuse text, or a spreadsheet evaluate a part of it.
func (w *Writer) needsBase64(index int, text string) bool {
	if isValid := utf8.ValidString(text); !isValid || w.table == nil {
		return !isValid
	}
	isTrimmed, mayResembleRows := index != PaymentMemo && text != strings.TrimSpace(text), strings.Contains(text, "\n") && strings.Contains(text, ",")
	return isTrimmed || mayResembleRows || text == nullText || strings.ContainsAny(text, "\r\x00") || hasInnerFormula(text)
}

func (w *Writer) writeRow(fields ...string) {
	isBase64 := false
	for index, field := range fields {
		isBase64 = isBase64 || w.schema[index].isText && w.needsBase64(index, field)
	}
	for index, column := range w.schema {
		if column.isText && isBase64 {
			fields[index], fields[w.base64Index] = base64.StdEncoding.EncodeToString([]byte(fields[index])), "true"
		}
		if column.isText && w.table != nil {
			fields[index] = escapeFormula(fields[index])
		}
	}
	if w.table != nil {
		_ = w.table.Write(fields) // The error stays in output.
		return
	}
	line := append(w.output.AvailableBuffer(), '{')
	for index, column := range w.schema {
		if index == w.base64Index && !isBase64 {
			continue
		}
		if line = append(append(append(line, '"'), column.Name...), `":`...); column.isNumber || index == w.base64Index {
			line = append(line, fields[index]...)
		} else {
			line = json.AppendEscape(line, fields[index], 0)
		}
		line = append(line, ',')
	}
	_, _ = w.output.Write(append(line[:len(line)-1], "}\n"...)) // The same.
}

// Flush writes what is buffered.
func (w *Writer) Flush() (err error) {
	if w.table != nil {
		w.table.Flush()
		err = w.table.Error()
	}
	return errors.Join(err, w.output.Flush())
}
