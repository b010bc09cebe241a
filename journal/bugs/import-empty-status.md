# An empty status counted as paid

Found by a tester, which is a model. A row whose status was NULL was imported, so the payment's first real attempt got `duplicate`.

**Cause.** An empty field and an absent column were the same.

**Fix.** If the column exists, only `ok` is valid. JSON lines of which only some have a status fail.

**Test.** `TestSkipInvalidLeavesOutOnlyWhatItCanAccountFor`.

**Cost.** Such files need a status in every row.
