package ledgerfile

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// formatRows returns "line: fields" for each row, or its error.
func formatRows(input string, schema Schema, dialect Dialect) string {
	var lines []string
	for row, err := range ReadRows(strings.NewReader(input), schema, dialect) {
		if err := cmp.Or(err, row.Err); err != nil {
			lines = append(lines, fmt.Sprint(row.Line, ": ", err))
		} else {
			lines = append(lines, fmt.Sprintf("%d: %q", row.Line, row.Fields[:schema.findColumn("base64")]))
		}
	}
	return strings.Join(lines, "\n")
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const row = `: ["zoë" "EUR" "5" "" ""]`
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("key\tcurrency\tbalance\r\nzoë\tEUR\t5\r\n")
	for _, test := range []struct {
		input, expected string
		dialect         Dialect
	}{
		{input: "key,currency,balance\nzoë,EUR,5", expected: "2" + row},
		{input: "\ufeffsep=;\r\nAccounts, \"May\r\n\r\nBalance;Note;Account ID;Currency;;\r\n;;;;;\r\n5;\"a;b\";zoë;EUR;;\r\n", expected: "6" + row},
		{input: "key,currency,balance\rzoë,EUR,5\r", expected: "2" + row},
		{input: utf16, expected: "2" + row},
		{input: " id  | currency | balance\n-----+----------+--------\n zoë | EUR      |       5\n(1 row)\n\n", expected: "3" + row},
		{input: "key,currency,balance,floor\nkey,currency,balance,floor\nzoë,EUR,5,\\N\n", expected: "3" + row},
		{input: "\n" + `{"id": "zo\u00eb", "currency": "EUR", "balance": 5, "floor": null, "tags": [1]}`, expected: "2" + row},
		{input: "name,currency,balance\nzo\xeb,EUR,5", dialect: Dialect{Encoding: charmap.Windows1252, Headers: map[string]string{"key": "Name"}}, expected: "2" + row},
		{input: "key,currency,balance\nzo\xeb,EUR,5", expected: `2: key="zo\xeb" is not UTF-8`},
		{input: "key,currency,balance\nann,EUR,1,500\nzoë,EUR,5", expected: "2: it has field_count=4, and the header has 3; quote a field that contains ','\n3" + row},
		{input: "key,currency,balance\na\"n,EUR,1\nzoë,EUR,5", expected: "2: bare \" in non-quoted-field; quote the field, and double each quote in it\n3" + row},
		{input: "key,currency,balance,note\nann,EUR,1,234.50,", expected: "2: it has field_count=5"},
		{input: "key,currency,balance,floor\nann,EUR,12", expected: "2: it has field_count=3, and the header has 4; the row or the file may be truncated"},
		{input: "key;amount\nann;5", expected: `0: no line is a header with all columns: headers=["key" "amount"] lack ["balance"]`},
		{input: "key,balance,Balance\nann,5,6", expected: "0: two columns have"},
		{input: `{"key": "a", "balance": 1} x`, expected: "1: it is not one JSON object"},
		{input: "PK\x03\x04", expected: "0: it is a workbook"},
		{input: "key,currency,balance\nann,\"EUR,1\nbob,EUR,2\nzoë,EUR,5", expected: "0: a quote joins line=2 to line=4"},
		{input: "key,balance,note\nann,1,\"a\nbob,2,b\"\n", expected: "0: line=2 to line=3 may be one row"},
		{input: "key,note,currency,balance\nzoë,\"Main St\n1, Town, 5\",EUR,5\n", expected: "2" + row},
		{input: "ann,EUR,1\nkey,currency,balance\nzoë,EUR,5", expected: "0: line=1 may be a title or a row"},
		{input: "id,account_id,balance\n1,2,3", expected: `0: column=key may be header="id" or header="account_id"`},
		{input: "id,account_id,currency,balance\nzoë,2,EUR,5", dialect: Dialect{Headers: map[string]string{"key": "id"}}, expected: "2" + row},
		{input: "id,unit,balance\n1,EUR,3\n2,JPY,3", dialect: Dialect{DefaultCurrency: "EUR"}, expected: `2: ["1" "" "3" "" ""]` + "\n0: line=3 has JPY"},
		{input: `{"key": "a", "balance": 1, "balance": 2}`, expected: "1: two columns have"},
		{input: `{ "key" : "zoë" , "currency": "EUR", "balance": 0.5e1 }`, expected: "1" + row},
		{input: `{"key": "a", "balance": 1.5418156036e18}`, expected: `1: ["a" "" "1.5418156036e18"`},
		{input: "", expected: "0: it is empty"},
	} {
		if actual := formatRows(test.input, Accounts, test.dialect); !strings.HasPrefix(actual, test.expected) || strings.Count(actual, "\n") != strings.Count(test.expected, "\n") {
			t.Errorf("input=%q gives rows=%s, expected %s", test.input, actual, test.expected)
		}
	}
}

func TestMemosKeepTheirBytes(t *testing.T) {
	for _, test := range []struct{ delimiter, backslash, field, expected string }{
		{",", "", "\"a\r\nb\"", `"a\r\nb"`}, {",", "", "'-5% off", `"'-5% off"`}, {",", "", `C:\new`, `"C:\\new"`}, {",", "", `"\N"`, `"\\N"`},
		{",", "", `\N`, "--backslash"}, {",", BackslashLiteral, `\N`, `"\\N"`}, {"\t", "", `\N`, `"t" "" ""`}, {"\t", "", `a\nb`, "--backslash"},
		{"\t", BackslashEscape, `"a"\n\\n`, `"\"a\"\n\\n"`}, {"\t", BackslashEscape, `a\q`, "unknown escape"}, {"\t", BackslashLiteral, `a\nb`, `"a\\nb"`},
	} {
		input := strings.ReplaceAll("id,from,to,amount,time,memo\r\n1,a,b,5,t,", ",", test.delimiter) + test.field + "\r\n"
		if actual := formatRows(input, Payments, Dialect{Backslash: test.backslash}); !strings.Contains(actual, test.expected) {
			t.Errorf("test=%q gives rows=%s", test, actual)
		}
	}
}

// formulaCellPattern matches a formula after any separator that a spreadsheet offers.
var formulaCellPattern = regexp.MustCompile(`[,;|\s]"*[=+@]`)

func TestWrittenTextsAreReadBackAndAreNoFormulas(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for _, text := range []string{"", "=1+1", "'=1", "'a", "-5", "@x", " a ", "a,\"b\"\nc", "a\r\nb", "\xff\x00", `\N`, "zoë", `a\nb`, "a;=1", "a\t=1", "a|+1", "a\n@b", "a =1", "a,b,c\nk,f,t,5,6,m,ok,,7"} {
			var file bytes.Buffer
			writer := NewWriter(&file, Payments, format)
			if writer.WritePayment(Payment{"k" + text, text, "to", 5, 1500, text, "ok", 7}); writer.Flush() != nil {
				t.Fatal("Flush has failed")
			}
			expected := fmt.Sprintf(": %q", []string{"k" + text, text, "to", "5", "1970-01-01T00:00:01.500Z", text, "ok", ""})
			if actual := formatRows(file.String(), Payments, Dialect{}); !strings.HasSuffix(actual, expected) || format == FormatCSV && formulaCellPattern.MatchString(file.String()) {
				t.Errorf("file=%q gives rows=%s, expected %s", file.String(), actual, expected)
			}
		}
	}
}

func TestAmounts(t *testing.T) {
	cents, commaCents := NumberFormat{true, 2, false, false}, NumberFormat{true, 2, true, false}
	for _, test := range []struct {
		format         NumberFormat
		text, expected string
	}{
		{NumberFormat{}, "-9223372036854775808", "-9223372036854775808"}, {NumberFormat{}, "1 200", "1200"}, {NumberFormat{}, "12.00", "--decimals"}, {NumberFormat{}, "1,200", "--decimals"},
		{cents, "12", "1200"}, {cents, "(1,234.5)", "-123450"}, {cents, "−0.0100", "-1"}, {cents, "0.005", "more decimal places"}, {cents, "12,50", "--decimal-comma"},
		{cents, "1.2E+15", "no exponent"}, {cents, "92233720368547758.08", "exceeds"}, {cents, "", "not a number"},
		{cents, "1.200", "--decimal-point"}, {cents, "1,200", "120000"}, {NumberFormat{true, 2, false, true}, "1.200", "120"}, {NumberFormat{true, 3, false, false}, "1,200", "--decimal-point"},
		{commaCents, "1.200", "120000"}, {commaCents, "1.234,50", "123450"}, {commaCents, "1\u00a0234", "123400"}, {commaCents, "12.50", "not a number"},
	} {
		if amount, err := test.format.ParseAmount(test.text); err == nil && fmt.Sprint(amount) != test.expected || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("text=%q gives amount=%d error=%v, expected %s", test.text, amount, err, test.expected)
		}
	}
}

func loadLocation(t *testing.T, name string) *time.Location {
	location, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return location
}

func TestTimes(t *testing.T) {
	const expected = "2027-02-01T13:30:00Z"
	local := loadLocation(t, "Europe/Berlin")
	for _, test := range []struct {
		format         TimeFormat
		text, expected string
	}{
		{TimeFormat{}, "2027-02-01T13:30:00.000Z", expected}, {TimeFormat{}, "2027-02-01 14:30:00.250999+01", "2027-02-01T13:30:00.250999Z"}, {TimeFormat{}, "2027-02-01 10:00 -03:30", expected},
		{TimeFormat{}, "1801488600", expected}, {TimeFormat{}, "1801488600000", expected},
		{TimeFormat{local, "dmy"}, "1.2.2027 14:30", expected}, {TimeFormat{local, "mdy"}, "2/1/2027 2:30:00 PM", expected}, {TimeFormat{time.UTC, ""}, "2027-02-01", "2027-02-01T00:00:00Z"},
		{TimeFormat{}, "2027-02-01 14:30:00", "--time-zone"}, {TimeFormat{local, ""}, "01/02/2027", "--date-order"}, {TimeFormat{local, "mdy"}, "13/02/2027", "does not exist"},
		{TimeFormat{local, "mdy"}, "02/01/27 02:30 PM", expected}, {TimeFormat{local, ""}, "01/02/27", "--date-order"},
		{TimeFormat{loadLocation(t, "America/Sao_Paulo"), ""}, "2018-11-04", "2018-11-04T03:00:00Z"}, {TimeFormat{loadLocation(t, "America/Havana"), ""}, "2026-11-01", "2026-11-01T04:00:00Z"},
		{TimeFormat{local, "dmy"}, "01/02/027", "not a time"}, {TimeFormat{}, "46419.5", "not a time"}, {TimeFormat{local, ""}, "2026-10-25 02:30", "occurs twice"},
	} {
		parsed, err := test.format.ParseTime(test.text)
		if actual := parsed.UTC().Format(time.RFC3339Nano); err == nil && actual != test.expected || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("text=%q gives time=%s error=%v, expected %s", test.text, actual, err, test.expected)
		}
	}
}
