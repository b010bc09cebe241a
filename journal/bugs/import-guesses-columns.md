# The import chose between two readings without a message

Found by a tester, which is a model. Of `id` and `account_id` it took the second. `1.200` of a German file became 1.20, `NULL` a currency, and yen under the header `ccy` euros.

**Cause.** The first alias won, and each value was judged only by whether it could be parsed.

**Fix.** Two headers for one column, two JSON members of one name, a lone separator before three digits, a placeholder as currency, and another currency code in an ignored column are refused with the option that decides. The command prints the columns that it reads and ignores.

**Test.** `TestFilesAsPeopleSaveThem`, `TestAmounts`, `TestInvalidRowsAreNamed`.

**Cost.** Those files need one more option.
