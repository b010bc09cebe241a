# Ids that a spreadsheet had rounded were imported

Found by a tester, which is a model. LibreOffice's `1.54181560360604E+018` became a key, so the retry under the real id paid again.

**Cause.** The check knew only Excel's two digits of exponent.

**Fix.** Every form of a number that an id does not have is invalid: any exponent, `1001.0`, and groups of digits. A file fails if all its long numeric ids have only zeros after 15 digits. `--verbatim` accepts them.

**Test.** `TestInvalidRowsAreNamed`, `TestSkipInvalidLeavesOutOnlyWhatItCanAccountFor`.

**Cost.** Real ids of those forms need the option.
