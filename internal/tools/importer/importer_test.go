package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInvalidRowsAreNamed(t *testing.T) {
	const accounts, header = "id,currency,balance\na,EUR,5\nb,EUR,6\nc,USD,1\n", "id,from,to,amount,time,currency\n"
	for _, test := range []struct{ extraAccount, payments, expected string }{
		{payments: "1,a,b,1,1700000000,EUR\n2,b,a,1,1700000000,\n"},
		{extraAccount: "Total,EUR,3\n"},
		{extraAccount: "Total,EUR,11\n", expected: `5: key="Total" has the sum`},
		{extraAccount: "d,eur,1\n", expected: `5: currency="eur" is spelled "EUR"`},
		{extraAccount: "a,EUR,1\n", expected: `5: key="a" repeats line=2`},
		{extraAccount: "1.23E+15,EUR,1\n", expected: `5: key="1.23E+15" has lost digits`},
		{payments: "1,a,b,1,1700000000,USD\n", expected: `2: currency="USD" is not that of its accounts`},
		{payments: "1,a,c,1,1700000000,\n", expected: "2: from has currency=EUR"},
		{payments: "1,a,b,1,9700000000,\n", expected: "2: time="},
		{payments: "1,a,b,1,1700000000,\n1,a,b,2,1700000000,\n", expected: `3: key="{a}1" repeats line=2`},
	} {
		directory, actual := t.TempDir(), ""
		options := Options{AccountsPath: filepath.Join(directory, "accounts"), PaymentsPath: filepath.Join(directory, "payments"), AccountKeyTemplate: "$id", PaymentKeyTemplate: "{$from}$id"}
		options.OnRejection = func(rejection Rejection) { actual += fmt.Sprint(rejection.Line, ": ", rejection.Reason) }
		for path, text := range map[string]string{options.AccountsPath: accounts + test.extraAccount, options.PaymentsPath: header + test.payments} {
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := Run(t.Context(), options); (err == nil) != (test.expected == "") || !strings.HasPrefix(actual, test.expected) {
			t.Errorf("test=%+v gives rejections=%q error=%v", test, actual, err)
		}
	}
}
