# Ordinary files were refused

Found by a tester, which is a model. Those were an export in JSON lines without payments, one with `GBP` and `GBp`, LibreOffice's dates, exponents in JSON, and dates whose midnight a zone skips or repeats. `--time-zone` needed the machine's zone files.

**Cause.** Checks for foreign files applied to exports too, and a date was read as its midnight.

**Fix.** A manifest vouches for an export's currencies and for an empty file. A year may have two digits, a date is its first instant, an exponent is expanded if no float can have rounded it, and the zones are embedded.

**Test.** `TestTimes`, `TestFilesAsPeopleSaveThem`, `TestMutatedExportIsRefusedOrChangesOneRow`.

**Cost.** The zones add about 400 KB to the program.
