# A skipped payment or a later import made past balances wrong

Found by a tester, which is a model. After `--skip-invalid`, `BALANCE AT` gave 300 for 1,000. After a second import, an answer went from 500 to 800.

**Cause.** Skipped rows were missing from the backward sum, and a history stayed open while `BALANCE AT` answered from it.

**Fix.** A skipped or refused payment counts in that sum and leaves a gap line, also if several add up to 0. A row whose effect is unknown cannot be skipped. `BALANCE AT` is `STALE` while an account is blocked, and after that only `--amend-history` adds a line.

**Test.** `TestImportedHistory`, `testdata/import.txt`. The tester's script for the later import now stops in its setup, because that import is refused.

**Cost.** `--skip-invalid` skips fewer kinds of row, and a later import needs the option.
