# A row of totals became an account

Found by a tester, which is a model. Six forms of it doubled the ledger's money: above the rows, rounded, under other labels, or after a skipped row.

**Cause.** The check needed both a known label and the exact sum of the valid rows before it.

**Fix.** The label alone makes the row invalid, and more labels are known. `--verbatim` accepts it, and so does an export's manifest.

**Test.** `TestInvalidRowsAreNamed`. Its case of a `Total` with another amount expected an account, and now expects a refusal.

**Cost.** An account called `Total` needs the option. A label in a language that the list lacks is still an account.
