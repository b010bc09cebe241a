# One unclosed quote dropped every later row

Found by a tester, which is a model. With `--skip-invalid`, 1 of 1,000 payments was stored and 1 was named, with exit code 0.

**Cause.** The CSV reader consumed everything up to the next quote, and only the first line was reported.

**Fix.** An invalid row of several lines fails the file, and both lines are named. Two stray quotes can also form a valid row, so the file fails if the first and a later line of one row each look like a whole row. So does a title above the header that looks like one.

**Test.** `TestFilesAsPeopleSaveThem`, `TestMutatedExportIsRefusedOrChangesOneRow`.

**Cost.** A memo whose second line looks like a whole row needs JSON lines.
