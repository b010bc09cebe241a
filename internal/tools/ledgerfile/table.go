package ledgerfile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	// maxTitleLineCount lines may precede the header of a CSV file.
	maxTitleLineCount = 20
	delimiters        = ",;\t|"
	nullText          = `\N`
)

var (
	// decorationPattern matches a row without data: an empty one, and the rule and the row count that psql prints.
	decorationPattern = regexp.MustCompile(`^(-+(\+-+)*|\(\d+ rows?\)|\\\.|\x1a)?$`)
	// numberCellPattern matches a cell that may be an amount in some NumberFormat.
	numberCellPattern = regexp.MustCompile(`^["(\s+-]*\d[\d.,' ]*[")\s]*$`)
	// backslashReplacer decodes what PostgreSQL's text format and MySQL write.
	backslashReplacer = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")
	escapedPattern    = regexp.MustCompile(`^(?:[^\\]|\\[\\bfnrtv])*$`)

	errBareQuote     = errors.New(`bare " in non-quoted-field; quote the field, and double each quote in it`)
	errUnpairedQuote = errors.New(`extraneous or missing " in quoted-field; close the field's quote, and double each quote in it`)
)

// tableReader reads CSV. It splits rows itself, because encoding/csv turns a quoted CR LF into LF and does not say which fields were quoted.
type tableReader struct {
	*reader
	layout
	delimiter string
	// isPadded says that the header is padded with spaces, which shows that the fields are, and so the memos too.
	isPadded bool
	// record, isQuoted and lines describe the current row.
	record   []string
	isQuoted []bool
	lines    []string
}

// findHeader reads up to the first line that has all required columns with one of the delimiters.
func (t *tableReader) findHeader() error {
	var (
		closest *layout
		titles  []string
	)
	for t.lineCount <= maxTitleLineCount {
		line, err := t.readLine()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		for _, delimiter := range delimiters {
			table := csv.NewReader(strings.NewReader(string(line)))
			table.Comma, table.LazyQuotes = delimiter, true
			headers, _ := table.Read() // A title need not be valid.
			found, err := t.findLayout(headers)
			if len(found.missing) == 0 {
				t.layout, t.delimiter = found, string(delimiter)
				if index := slices.IndexFunc(titles, t.resemblesRow); index >= 0 {
					return fmt.Errorf("line=%d may be a title or a row, and precedes the header in line=%d; move it below the header, or delete it", index+1, t.lineCount)
				}
				return err
			}
			if closest == nil || len(found.missing) < len(closest.missing) {
				closest = &found
			}
		}
		titles = append(titles, string(line))
	}
	if closest == nil {
		return ErrEmpty
	}
	return fmt.Errorf("no line is a header with all columns: headers=%.40q lack %q; add a header, or name a column with --account-column or --payment-column NAME=HEADER", closest.headers, closest.missing)
}

// resemblesRow reports whether line, whatever its quotes, has all fields of a row, with the required ones filled and a number as its amount.
func (t *tableReader) resemblesRow(line string) bool {
	cells := strings.Split(line, t.delimiter)
	if len(cells) < len(t.headers) {
		return false
	}
	for index, column := range t.schema {
		if position := t.positions[index]; column.isRequired && (isBlank(cells[position]) || column.isNumber && !numberCellPattern.MatchString(cells[position])) {
			return false
		}
	}
	return true
}

func isBlank(field string) bool { return strings.TrimSpace(field) == "" }

// appendLine adds the next line to those of the current row.
func (t *tableReader) appendLine() (string, error) {
	line, err := t.readLine()
	if err != nil {
		return "", err
	}
	t.lines = append(t.lines, string(line))
	return t.lines[len(t.lines)-1], nil
}

// readRecord splits the next row into t.record. It returns errBareQuote or errUnpairedQuote for a malformed one.
func (t *tableReader) readRecord() error {
	t.record, t.isQuoted, t.lines = t.record[:0], t.isQuoted[:0], t.lines[:0]
	remaining, err := t.appendLine()
	hasQuotes := t.delimiter != "\t" || t.dialect.Backslash != BackslashEscape // PostgreSQL's text format has none.
	for hasNext := true; hasNext && err == nil; {
		if t.isPadded {
			remaining = strings.TrimLeft(remaining, " ")
		}
		var quoted, field string
		isQuoted := hasQuotes && strings.HasPrefix(remaining, `"`)
		if isQuoted {
			if quoted, remaining, err = t.readQuoted(remaining[1:]); err != nil {
				return err
			}
		}
		if field, remaining, hasNext = strings.Cut(remaining, t.delimiter); !hasNext {
			field = strings.TrimRight(field, "\r\n")
		}
		switch {
		case isQuoted && field != "" && (!t.isPadded || !isBlank(field)):
			return errUnpairedQuote
		case isQuoted:
			field = quoted
		case hasQuotes && strings.Contains(field, `"`):
			return errBareQuote
		}
		t.record, t.isQuoted = append(t.record, field), append(t.isQuoted, isQuoted)
	}
	return err
}

// readQuoted returns the field that starts with text, after its opening quote, and the rest of the field's last line.
func (t *tableReader) readQuoted(text string) (field, remaining string, err error) {
	var joined []byte
	for len(joined) <= maxRowSize {
		part, after, hasQuote := strings.Cut(text, `"`)
		switch {
		case !hasQuote:
			joined = append(joined, part...)
			if text, err = t.appendLine(); errors.Is(err, io.EOF) {
				return "", "", errUnpairedQuote
			} else if err != nil {
				return "", "", err
			}
		case strings.HasPrefix(after, `"`):
			joined, text = append(append(joined, part...), '"'), after[1:]
		case joined == nil:
			return part, after, nil
		default:
			return string(append(joined, part...)), after, nil
		}
	}
	return "", "", errUnpairedQuote
}

// checkFieldCount counts empty fields too: an extra one may be the end of a row whose amount has an unquoted comma.
func (t *tableReader) checkFieldCount() error {
	switch fieldCount := len(t.record); {
	case fieldCount > len(t.headers):
		return fmt.Errorf("it has field_count=%d, and the header has %d; quote a field that contains %q", fieldCount, len(t.headers), t.delimiter[0])
	case slices.ContainsFunc(t.headers[fieldCount:], func(header string) bool { return !isBlank(header) }):
		return fmt.Errorf("it has field_count=%d, and the header has %d; the row or the file may be truncated", fieldCount, len(t.headers))
	default:
		return nil
	}
}

// checkLineRange fails the file if a quote may have joined several rows, because a report of one line would hide the others.
func (t *tableReader) checkLineRange(row Row) error {
	switch {
	case len(t.lines) == 1:
		return nil
	case row.Err != nil:
		return fmt.Errorf("a quote joins line=%d to line=%d into one invalid row: %w", row.Line, t.lineCount, row.Err)
	case t.resemblesRow(t.lines[0]) && slices.ContainsFunc(t.lines[1:], t.resemblesRow):
		return fmt.Errorf("line=%d to line=%d may be one row with a quoted line break, or several rows with stray quotes; correct the quotes, or use JSON lines", row.Line, t.lineCount)
	default:
		return nil
	}
}

// isDecoration reports whether the current record is no row.
func (t *tableReader) isDecoration() bool {
	record := t.record
	for len(record) > 1 && isBlank(record[len(record)-1]) {
		record = record[:len(record)-1]
	}
	return len(record) == 1 && decorationPattern.MatchString(strings.TrimSpace(record[0])) || isSameHeader(record, t.headers)
}

// isSameHeader recognizes the header of a further page or of an appended file.
func isSameHeader(record, headers []string) bool {
	return len(record) > 1 && len(record) <= len(headers) && slices.EqualFunc(record, headers[:len(record)], func(field, header string) bool {
		return strings.TrimSpace(strings.TrimPrefix(field, "\ufeff")) == strings.TrimSpace(header)
	})
}

func (t *tableReader) readRows(yield func(Row) bool) error {
	if err := t.findHeader(); err != nil {
		return err
	}
	t.reportLayout(&t.layout)
	t.isPadded = slices.ContainsFunc(t.headers, func(header string) bool { return header != strings.TrimSpace(header) })
	for {
		row := Row{Line: t.lineCount + 1, Fields: t.fields, columnMask: t.columnMask}
		switch row.Err = t.readRecord(); {
		case errors.Is(row.Err, io.EOF):
			return nil
		case errors.Is(row.Err, errBareQuote), errors.Is(row.Err, errUnpairedQuote):
		case row.Err != nil:
			return row.Err
		case t.isDecoration():
			continue
		default:
			row.Err = t.checkFieldCount()
		}
		err := t.checkLineRange(row)
		if row.IsMalformed = row.Err != nil; !row.IsMalformed {
			row.Err = cmp.Or(t.copyFields(), t.decodeTexts())
			for _, position := range t.currencyCandidates {
				if position < len(t.record) {
					err = cmp.Or(err, t.checkIgnoredCurrency(t.headers[position], t.record[position]))
				}
			}
		}
		if err != nil || !yield(row) {
			return err
		}
	}
}

func (t *tableReader) copyFields() (firstErr error) {
	isExport := t.positions[t.base64Index] >= 0
	for index, position := range t.positions {
		if t.fields[index] = ""; position < 0 {
			continue
		}
		column, field := &t.schema[index], t.record[position]
		if t.isPadded || column.Name != "memo" {
			field = strings.TrimSpace(field)
		}
		if isExport && column.isText {
			field = unescapeFormula(field)
		} else if strings.Contains(field, `\`) {
			var err error
			field, err = t.decodeBackslashes(column, field, t.isQuoted[position])
			firstErr = cmp.Or(firstErr, err)
		}
		t.fields[index] = field
	}
	return firstErr
}

// decodeBackslashes accepts what has one reading, or what Dialect.Backslash decides.
func (t *tableReader) decodeBackslashes(column *Column, field string, isQuoted bool) (string, error) {
	mode, isNull, hasTabs := t.dialect.Backslash, field == nullText && !isQuoted, t.delimiter == "\t"
	switch {
	case mode == BackslashLiteral:
		return field, nil
	case isNull && (mode == BackslashEscape || hasTabs || !column.isText):
		return "", nil
	case mode == BackslashEscape && escapedPattern.MatchString(field):
		return backslashReplacer.Replace(field), nil
	case mode == BackslashEscape:
		return field, fmt.Errorf("%s=%.80q has an unknown escape for --backslash escape", column.Name, field)
	case isNull || hasTabs && !isQuoted && escapedPattern.MatchString(field):
		return field, fmt.Errorf("%s=%.80q may have literal backslashes, or escapes as in PostgreSQL's text format; pass --backslash literal or --backslash escape", column.Name, field)
	default:
		return field, nil
	}
}
