# A formula after a semicolon survived the CSV export

Found by a tester, which is a model. LibreOffice split the memo `rent;=1+1`, and evaluated its second half.

**Cause.** Only the start of a text was checked.

**Fix.** A text with a formula after a semicolon, tab, bar or line break, or with `=` after a space, is written in base64. Quotes would not do: a reader that splits only at semicolons does not see them start a field.

**Test.** `TestWrittenTextsAreReadBackAndAreNoFormulas`.

**Cost.** Such rows are unreadable in a spreadsheet.
