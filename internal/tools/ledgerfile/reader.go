package ledgerfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/currency"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxRowSize limits a line, and a row of several lines.
const maxRowSize = 1 << 20

// ErrEmpty is the error of a file without a header or a row.
var ErrEmpty = errors.New("it is empty")

// The values of Dialect.Backslash.
const (
	BackslashLiteral = "literal"
	BackslashEscape  = "escape"
)

// Dialect says how to read a file.
type Dialect struct {
	// Encoding is that of a file without a byte order mark. It defaults to UTF-8.
	Encoding encoding.Encoding
	// Headers maps the name of a column to its header in the file. An empty header ignores the column.
	Headers map[string]string
	// Backslash says what that character means in CSV. If it is empty, a text with both readings is invalid.
	Backslash string
	// DefaultCurrency is that of a file without the column currency. An ignored column that names another one is an error.
	DefaultCurrency string
	// OnColumns, unless it is nil, gets the first header's NAME=HEADER of each column that is read, and the other headers.
	OnColumns func(used, ignored []string)
}

// Row is one record. Fields is indexed like the schema, and is reused.
type Row struct {
	// Line counts from 1.
	Line   int
	Fields []string
	// Err says why this row is invalid. Later ones can still be read.
	Err error
	// IsMalformed says that Err concerns the structure of the row, so that none of Fields is known.
	IsMalformed bool
	// columnMask has a bit for each column that the row has.
	columnMask uint
}

// HasColumn distinguishes an empty field from a column that the file lacks.
func (r Row) HasColumn(index int) bool { return r.columnMask&(1<<index) != 0 }

// ReadRows yields the rows of a CSV or JSON lines file. An error ends it.
func ReadRows(input io.Reader, schema Schema, dialect Dialect) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		fallback := transform.Transformer(transform.Nop)
		if dialect.Encoding != nil {
			fallback = dialect.Encoding.NewDecoder()
		}
		r := &reader{schema: schema, dialect: dialect, input: bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(fallback)), maxRowSize)}
		r.fields, r.lineEnd, r.base64Index = make([]string, len(schema)), '\n', schema.findColumn("base64")
		if err := r.readAll(func(row Row) bool { return yield(row, nil) }); err != nil {
			yield(Row{}, err)
		}
	}
}

type reader struct {
	schema      Schema
	dialect     Dialect
	input       *bufio.Reader
	lineEnd     byte
	base64Index int
	// lineCount is the number of lines that readLine has returned.
	lineCount int
	fields    []string
}

func (r *reader) readAll(yield func(Row) bool) error {
	const previewSize = 4 << 10
	start, _ := r.input.Peek(previewSize) // The next read reports an error.
	if firstLine, _, _ := bytes.Cut(start, []byte("\n")); bytes.Contains(bytes.TrimRight(firstLine, "\r"), []byte("\r")) {
		r.lineEnd = '\r' // A spreadsheet on macOS can end lines so.
	}
	switch text := bytes.TrimSpace(start); {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")), bytes.HasPrefix(start, []byte("\xd0\xcf\x11\xe0")), bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return errors.New("it is a workbook or an archive; save it as CSV, or unpack it")
	case bytes.HasPrefix(text, []byte("[")):
		return errors.New(`it is a JSON array; write one object on each line, as "jq -c .[]" does`)
	case bytes.HasPrefix(text, []byte("{")):
		return r.readObjects(yield)
	default:
		return (&tableReader{reader: r}).readRows(yield)
	}
}

// readLine returns a line with its end, and io.EOF only after the last one.
func (r *reader) readLine() ([]byte, error) {
	line, err := r.input.ReadSlice(r.lineEnd)
	if len(line) == 0 {
		return nil, err
	}
	if r.lineCount++; errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("line=%d is longer than %d bytes", r.lineCount, maxRowSize)
	} else if errors.Is(err, io.EOF) {
		return line, nil
	}
	return line, err
}

// layout maps the headers of a table, or the member names of an object, to a schema.
type layout struct {
	headers []string
	// positions holds the index in headers of each column, or -1.
	positions  []int
	columnMask uint
	// missing names the required columns that are absent.
	missing []string
	// currencyCandidates holds the indexes of the ignored headers, if Dialect.DefaultCurrency applies to all rows.
	currencyCandidates []int
}

// findLayout returns an error if a column has two readings.
func (r *reader) findLayout(headers []string) (found layout, err error) {
	found.headers = headers
	for index, column := range r.schema {
		candidates, position := append([]string{normalizeHeader(column.Name)}, column.aliases...), -1
		mapped, isMapped := r.dialect.Headers[column.Name]
		if isMapped {
			candidates = []string{normalizeHeader(mapped)}
		}
		for next, header := range headers {
			switch normalized := normalizeHeader(header); {
			case normalized == "" || !slices.Contains(candidates, normalized) || !isMapped && r.isMappedHeader(normalized):
			case position < 0:
				position, found.columnMask = next, found.columnMask|1<<index
			case normalized == normalizeHeader(headers[position]):
				err = fmt.Errorf("two columns have the header=%q", header)
			default:
				err = fmt.Errorf("column=%s may be header=%q or header=%q; choose one with --account-column or --payment-column %[1]s=HEADER", column.Name, headers[position], header)
			}
		}
		if found.positions = append(found.positions, position); position < 0 && (column.isRequired || mapped != "") {
			found.missing = append(found.missing, column.Name)
		}
	}
	if _, isMapped := r.dialect.Headers["currency"]; r.dialect.DefaultCurrency != "" && !isMapped && found.positions[r.schema.findColumn("currency")] < 0 {
		found.currencyCandidates = found.listIgnored()
	}
	return found, err
}

func (r *reader) isMappedHeader(normalized string) bool {
	for _, header := range r.dialect.Headers {
		if normalizeHeader(header) == normalized {
			return true
		}
	}
	return false
}

func (l *layout) listIgnored() (positions []int) {
	for position := range l.headers {
		if !slices.Contains(l.positions, position) {
			positions = append(positions, position)
		}
	}
	return positions
}

// reportLayout calls Dialect.OnColumns, the first time.
func (r *reader) reportLayout(found *layout) {
	if r.dialect.OnColumns == nil {
		return
	}
	var used, ignored []string
	for index, position := range found.positions {
		if position >= 0 {
			used = append(used, r.schema[index].Name+"="+strings.TrimSpace(found.headers[position]))
		}
	}
	for _, position := range found.listIgnored() {
		if header := strings.TrimSpace(found.headers[position]); header != "" {
			ignored = append(ignored, header)
		}
	}
	r.dialect.OnColumns(used, ignored)
	r.dialect.OnColumns = nil
}

// checkIgnoredCurrency refuses a file whose currencies may be under an unknown header.
func (r *reader) checkIgnoredCurrency(header, text string) error {
	const codeSize = 3
	if text = strings.Trim(text, `" `); len(text) != codeSize || text == r.dialect.DefaultCurrency {
		return nil
	}
	if unit, err := currency.ParseISO(text); err == nil && unit.String() == text {
		return fmt.Errorf("line=%d has %s under header=%q, against --currency=%s; pass --account-column currency=HEADER if that is the currency, or --account-column currency= if not",
			r.lineCount, text, header, r.dialect.DefaultCurrency)
	}
	return nil
}

func (r *reader) decodeTexts() (firstErr error) {
	isBase64 := strings.EqualFold(r.fields[r.base64Index], "true")
	for index, column := range r.schema {
		var err error
		if !utf8.ValidString(r.fields[index]) {
			err = fmt.Errorf("%s=%.80q is not UTF-8; pass the file's --encoding, such as windows-1252", column.Name, r.fields[index])
		} else if column.isText && isBase64 {
			decoded, decodeErr := base64.StdEncoding.DecodeString(r.fields[index])
			if r.fields[index] = string(decoded); decodeErr != nil {
				err = fmt.Errorf("%s is not base64: %w", column.Name, decodeErr)
			}
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}
