package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// writeFiles returns the options of a dry run for the files "accounts" and "payments".
func writeFiles(t *testing.T, directory string, files map[string]string) Options {
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Options{
		AccountsPath: filepath.Join(directory, "accounts"), PaymentsPath: filepath.Join(directory, "payments"), AccountKeyTemplate: "$id", PaymentKeyTemplate: "{$from}$id", OnRejection: func(Rejection) {},
	}
}

func TestSkipInvalidLeavesOutOnlyWhatItCanAccountFor(t *testing.T) {
	const (
		accounts = "id,currency,balance\na,EUR,5\nb,EUR,6\nc,USD,1\n"
		first    = "id,from,to,amount,time,status,memo\n1,a,b,1,1700000000,ok,\n"
		manifest = `{"tokens": ["0:1:2"], "totals": {"EUR": {"account_count": 3}}, `
		unknown  = "cannot leave out a row without them, such as line=3"
	)
	for _, test := range []struct{ payments, manifest, expected string }{
		{payments: first + "2,a,closed,1,1700000000,ok,\n"},
		{payments: first + "2,a,b,x,never,failed,\n"},
		{payments: first + "Total,,,1,,,\n"},
		{payments: first + "1,a,b,1,1700000000,ok,\n"},
		{payments: first + "1,a,b,2,1700000000,ok,\n", expected: unknown},
		{payments: first + "2,a,b,x,1700000000,ok,\n", expected: unknown},
		{payments: first + "2,a,c,1,1700000000,ok,\n", expected: unknown},
		{payments: first + "2,a,b,1,1700000000,,\n", expected: unknown},
		{payments: first + "2,a,b,1,1700000000,pending,\n", expected: unknown},
		{payments: first + "2,a,b,1,200,1700000000,ok,\n", expected: unknown},
		{payments: first + "2,a,b,1,1700000000,ok,\"shop\n3,a,b,1,1700000000,ok,\n", expected: "a quote joins line=3 to line=4"},
		{payments: first + "1541815603606030000,a,b,1,1700000000,ok,\n", expected: "only zeros after 15 digits"},
		{payments: first + "1541815603606030000,a,b,1,1700000000,ok,\n1541815603606030001,a,b,1,1700000000,ok,\n"},
		{payments: `{"id":1,"from":"a","to":"b","amount":1,"time":1700000000,"status":"ok"}` + "\n" + `{"id":2,"from":"a","to":"b","amount":1,"time":1700000000}`, expected: "line=2 has none"},
		{payments: "", expected: "it is empty"},
		{payments: "", manifest: manifest + `"payment_count": 0}`},
		{payments: first, manifest: manifest + `"payment_count": 2}`, expected: "it has row_count=1, and manifest.json lists 2"},
		{payments: first, manifest: manifest + `"payment_count": 1, "pending_count": 1}`, expected: "an import would lose them"},
	} {
		files := map[string]string{"accounts": accounts, "payments": test.payments}
		if test.manifest != "" {
			files["manifest.json"] = test.manifest
		}
		options := writeFiles(t, t.TempDir(), files)
		options.SkipsInvalid = true
		if _, err := Run(t.Context(), options); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("test=%+v gives error=%v", test, err)
		}
	}
}

func TestInvalidRowsAreNamed(t *testing.T) {
	const accounts, header = "id,currency,balance\na,EUR,5\nb,EUR,6\nc,USD,1\n", "id,from,to,amount,time,currency\n"
	for _, test := range []struct{ extraAccount, payments, expected string }{
		{payments: "1,a,b,1,1700000000,EUR\n2,b,a,1,1700000000,\n"},
		{extraAccount: "total-fees,EUR,3\n"},
		{extraAccount: "Total,EUR,3\n", expected: `5: key="Total" may label`},
		{extraAccount: "Total,EUR,11\n", expected: `5: key="Total" may label`},
		{extraAccount: "Total Result,EUR,3\n", expected: `5: key="Total Result" may label`},
		{extraAccount: "EUR Ergebnis,EUR,3\n", expected: `5: key="EUR Ergebnis" may label`},
		{extraAccount: "d,NULL,1\n", expected: `5: currency="NULL" may stand for a missing value`},
		{extraAccount: "1001.0,EUR,1\n", expected: `5: key="1001.0" has lost digits`},
		{payments: "1.54181560360604E+018,a,b,1,1700000000,\n", expected: `2: key="1.54181560360604E+018" has lost digits`},
		{extraAccount: "d,eur,1\n", expected: `5: currency="eur" is spelled "EUR"`},
		{extraAccount: "a,EUR,1\n", expected: `5: key="a" repeats line=2`},
		{extraAccount: "1.23E+15,EUR,1\n", expected: `5: key="1.23E+15" has lost digits`},
		{payments: "1,a,b,1,1700000000,USD\n", expected: `2: currency="USD" is not that of its accounts`},
		{payments: "1,a,c,1,1700000000,\n", expected: "2: from has currency=EUR"},
		{payments: "1,a,b,1,9700000000,\n", expected: "2: time="},
		{payments: "1,a,b,1,1700000000,\n1,a,b,2,1700000000,\n", expected: `3: key="{a}1" repeats line=2`},
	} {
		options, actual := writeFiles(t, t.TempDir(), map[string]string{"accounts": accounts + test.extraAccount, "payments": header + test.payments}), ""
		options.OnRejection = func(rejection Rejection) { actual += fmt.Sprint(rejection.Line, ": ", rejection.Reason) }
		if _, err := Run(t.Context(), options); (err == nil) != (test.expected == "") || !strings.HasPrefix(actual, test.expected) {
			t.Errorf("test=%+v gives rejections=%q error=%v", test, actual, err)
		}
	}
}
