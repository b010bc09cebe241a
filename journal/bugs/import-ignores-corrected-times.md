# A second import with other times reported success

Found by a tester, which is a model. After a wrong `--date-order`, the right one gave exit code 0 and changed nothing.

**Cause.** `duplicate` compared the terms of a payment, which lack its time.

**Fix.** `CASCADE.HISTORY` compares the record's time too, and replies `CONFLICT`.

**Test.** `testdata/import.txt`, `TestImportedHistory`.

**Cost.** None.
