# The import changed memos

Found by a tester, which is a model. CR LF became LF, a leading apostrophe vanished, and the escapes of PostgreSQL's text format stayed. Retries then got `CONFLICT`.

**Cause.** `encoding/csv` normalizes line ends within quotes, and the conventions of an export were applied to every file.

**Fix.** The reader splits rows itself and keeps quoted bytes. Only a file with the column `base64` loses apostrophes. A backslash with two readings needs `--backslash`.

**Test.** `TestMemosKeepTheirBytes`.

**Cost.** About 70 lines in place of the library's reader.
