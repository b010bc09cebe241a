package ledgerfile

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxTitleLineCount lines may precede the header of a CSV file.
	maxTitleLineCount = 20
	maxLineSize       = 1 << 20
	delimiters        = ",;\t|"
)

// decorationPattern matches a row without data: an empty one, and the rule and the row count that psql prints.
var decorationPattern = regexp.MustCompile(`^(-+(\+-+)*|\(\d+ rows?\)|\\\.|\x1a)?$`)

// Dialect says how to read a file.
type Dialect struct {
	// Encoding is that of a file without a byte order mark. It defaults to UTF-8.
	Encoding encoding.Encoding
	// Headers maps the name of a column to its header in the file. An empty header ignores the column.
	Headers map[string]string
}

// Row is one record. Fields is indexed like the schema, and is reused.
type Row struct {
	// Line counts from 1.
	Line   int
	Fields []string
	// Err says why this row is invalid. Later ones can still be read.
	Err error
}

// ReadRows yields the rows of a CSV or JSON lines file. An error ends it.
func ReadRows(input io.Reader, schema Schema, dialect Dialect) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		fallback := transform.Transformer(transform.Nop)
		if dialect.Encoding != nil {
			fallback = dialect.Encoding.NewDecoder()
		}
		r := &reader{schema: schema, dialect: dialect, input: bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(fallback)), maxLineSize)}
		r.fields = make([]string, len(schema))
		if err := r.readAll(func(row Row) bool { return yield(row, nil) }); err != nil {
			yield(Row{}, err)
		}
	}
}

type reader struct {
	schema  Schema
	dialect Dialect
	input   *bufio.Reader
	// lineCount is the number of lines that readLine has returned.
	lineCount int
	fields    []string
}

func (r *reader) readAll(yield func(Row) bool) error {
	const previewSize = 4 << 10
	start, _ := r.input.Peek(previewSize)                                            // The next read reports an error.
	if bytes.Contains(start, []byte("\r")) && !bytes.Contains(start, []byte("\n")) { // A spreadsheet on macOS can end lines so.
		r.input = bufio.NewReaderSize(newlineReader{r.input}, maxLineSize)
	}
	switch text := bytes.TrimSpace(start); {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")), bytes.HasPrefix(start, []byte("\xd0\xcf\x11\xe0")), bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return errors.New("it is a workbook or an archive; save it as CSV, or unpack it")
	case bytes.HasPrefix(text, []byte("[")):
		return errors.New(`it is a JSON array; write one object on each line, as "jq -c .[]" does`)
	case bytes.HasPrefix(text, []byte("{")):
		return r.readObjects(yield)
	default:
		return r.readTable(yield)
	}
}

// newlineReader replaces each CR by LF.
type newlineReader struct{ io.Reader }

func (r newlineReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:size], []byte("\r"), []byte("\n")))
	return size, err
}

// readLine returns io.EOF only after the last line.
func (r *reader) readLine() ([]byte, error) {
	line, err := r.input.ReadSlice('\n')
	if r.lineCount++; errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("line=%d is longer than %d bytes", r.lineCount, maxLineSize)
	} else if errors.Is(err, io.EOF) && len(line) > 0 {
		return line, nil
	}
	return line, err
}

// findColumns returns the position in headers of each column, or -1, and the required columns that are missing.
func (r *reader) findColumns(headers []string) (positions []int, missing []string, err error) {
	normalized := make([]string, len(headers))
	for position, header := range headers {
		normalized[position] = normalizeHeader(header)
	}
	for _, column := range r.schema {
		candidates, position := append([]string{column.Name}, column.aliases...), -1
		header, isMapped := r.dialect.Headers[column.Name]
		if isMapped {
			candidates = []string{normalizeHeader(header)}
		}
		for index := 0; index < len(candidates) && position < 0 && candidates[index] != ""; index++ {
			if position = slices.Index(normalized, candidates[index]); position >= 0 && slices.Contains(normalized[position+1:], candidates[index]) {
				err = fmt.Errorf("two columns have the header=%q", headers[position])
			}
		}
		if positions = append(positions, position); position < 0 && (column.isRequired || header != "") {
			missing = append(missing, column.Name)
		}
	}
	return positions, missing, err
}

func newTableReader(input io.Reader, delimiter rune) *csv.Reader {
	table := csv.NewReader(input)
	table.Comma, table.FieldsPerRecord, table.ReuseRecord = delimiter, -1, true
	return table
}

// findHeader reads up to the first line that has all required columns with one of the delimiters.
func (r *reader) findHeader() (delimiter rune, headers []string, positions []int, err error) {
	var closest, closestMissing []string
	for r.lineCount <= maxTitleLineCount {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, nil, nil, err
		}
		for _, delimiter := range delimiters {
			table := newTableReader(bytes.NewReader(line), delimiter)
			table.LazyQuotes = true
			headers, _ := table.Read() // A title need not be valid.
			positions, missing, err := r.findColumns(headers)
			if len(missing) == 0 {
				return delimiter, headers, positions, err
			}
			if closestMissing == nil || len(missing) < len(closestMissing) {
				closest, closestMissing = headers, missing
			}
		}
	}
	if closestMissing == nil {
		return 0, nil, nil, errors.New("it is empty")
	}
	return 0, nil, nil, fmt.Errorf("no line is a header with all columns: headers=%.40q lack %q; add a header, or name a column with --account-column or --payment-column NAME=HEADER", closest, closestMissing)
}

func (r *reader) readTable(yield func(Row) bool) error {
	delimiter, headers, positions, err := r.findHeader()
	if err != nil {
		return err
	}
	// A header that is padded with spaces shows that the fields are, and so the memos too.
	isPadded := slices.ContainsFunc(headers, func(header string) bool { return header != strings.TrimSpace(header) })
	table, isBlank := newTableReader(r.input, delimiter), func(field string) bool { return strings.TrimSpace(field) == "" }
	table.TrimLeadingSpace = isPadded && delimiter != '\t'
	for {
		record, err := table.Read()
		if parseErr, isInvalid := errors.AsType[*csv.ParseError](err); isInvalid {
			if !yield(Row{Line: r.lineCount + parseErr.StartLine, Err: fmt.Errorf("%w; quote the field, and double each quote in it", parseErr.Err)}) {
				return nil
			}
			continue
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		fieldCount := len(record)
		for len(record) > 1 && isBlank(record[len(record)-1]) {
			record = record[:len(record)-1]
		}
		if len(record) == 1 && decorationPattern.MatchString(strings.TrimSpace(record[0])) || isSameHeader(record, headers) {
			continue
		}
		line, _ := table.FieldPos(0)
		row := Row{Line: r.lineCount + line, Fields: r.fields}
		for index, position := range positions {
			if r.fields[index] = ""; position >= 0 && position < len(record) && record[position] != `\N` {
				r.fields[index] = record[position]
			}
			if isPadded || r.schema[index].Name != "memo" {
				r.fields[index] = strings.TrimSpace(r.fields[index])
			}
			if r.schema[index].isText {
				r.fields[index] = unescapeFormula(r.fields[index])
			}
		}
		// An empty extra field may be the end of a row whose amount has an unquoted comma.
		if row.Err = r.decodeTexts(); fieldCount > len(headers) {
			row.Err = fmt.Errorf("it has field_count=%d, and the header has %d; quote a field that contains %q", fieldCount, len(headers), delimiter)
		} else if slices.ContainsFunc(headers[fieldCount:], func(header string) bool { return !isBlank(header) }) {
			row.Err = fmt.Errorf("it has field_count=%d, and the header has %d; the row or the file may be truncated", fieldCount, len(headers))
		}
		if !yield(row) {
			return nil
		}
	}
}

// isSameHeader recognizes the header of a further page or of an appended file.
func isSameHeader(record, headers []string) bool {
	return len(record) > 1 && len(record) <= len(headers) && slices.EqualFunc(record, headers[:len(record)], func(field, header string) bool {
		return strings.TrimSpace(strings.TrimPrefix(field, "\ufeff")) == strings.TrimSpace(header)
	})
}

func (r *reader) decodeTexts() error {
	flag := r.fields[len(r.fields)-1]
	for index, column := range r.schema {
		if !utf8.ValidString(r.fields[index]) {
			return fmt.Errorf("%s=%.80q is not UTF-8; pass the file's --encoding, such as windows-1252", column.Name, r.fields[index])
		}
		if column.isText && strings.EqualFold(flag, "true") {
			decoded, err := base64.StdEncoding.DecodeString(r.fields[index])
			if r.fields[index] = string(decoded); err != nil {
				return fmt.Errorf("%s is not base64: %w", column.Name, err)
			}
		}
	}
	return nil
}

func (r *reader) readObjects(yield func(Row) bool) error {
	var (
		object    = map[string]json.RawMessage{}
		names     []string
		positions []int
	)
	for {
		line, err := r.readLine()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(bytes.TrimSpace(line)) == 0:
			continue
		}
		row := Row{Line: r.lineCount, Fields: r.fields}
		if clear(object); !utf8.Valid(line) {
			row.Err = errors.New("it is not UTF-8; pass the file's --encoding, such as windows-1252")
		} else if _, err := json.Parse(line, &object, json.DontCopyRawMessage); err != nil || !json.Valid(line) {
			row.Err = errors.New("it is not one JSON object")
		} else if len(object) != len(names) || slices.ContainsFunc(names, func(name string) bool { return object[name] == nil }) {
			var missing []string
			names = slices.Sorted(maps.Keys(object))
			if positions, missing, row.Err = r.findColumns(names); len(missing) > 0 {
				row.Err = fmt.Errorf("its fields=%.40q lack %q; name a field with --account-column or --payment-column NAME=FIELD", names, missing)
			}
		}
		if row.Err == nil {
			row.Err = r.copyFields(object, names, positions)
		} else {
			names = []string{""}
		}
		if !yield(row) {
			return nil
		}
	}
}

// copyFields keeps the text of a number, which may exceed the precision of a float.
func (r *reader) copyFields(object map[string]json.RawMessage, names []string, positions []int) error {
	for index, position := range positions {
		if r.fields[index] = ""; position < 0 {
			continue
		}
		if value := object[names[position]]; value[0] != '"' && value[0] != 'n' {
			r.fields[index] = string(value)
		} else if err := json.Unmarshal(value, &r.fields[index]); err != nil {
			return err
		}
	}
	return r.decodeTexts()
}
