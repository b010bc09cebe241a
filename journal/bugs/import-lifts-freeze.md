# An import lifted a freeze, and reset a floor

Found by a tester, which is a model. A file without the columns `frozen` and `floor` set both to their defaults in an existing account, with exit code 0. The frozen account then paid.

**Cause.** The reader gave an absent column as an empty field, and `CASCADE.IMPORT` overwrote both settings.

**Fix.** A row says which columns it has, and the importer sends `KEEP` for an absent one. The node refuses to lift a freeze, even with `REPLACE`, and to change the floor of an opened account.

**Test.** `testdata/import.txt` of `TestScripts`.

**Cost.** A file that contradicts an opened account is refused. The importer needs nodes of 0.6.0.
