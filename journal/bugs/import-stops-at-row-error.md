# One id that was no UUIDv7 ended every import

Found by a tester, which is a model. No line was named, and 1,000 of 19,999 valid payments were stored after three runs.

**Cause.** valkey-go removes the code `ERR`, so the refusal of a row looked like an unknown failure. The Go client took the next word for the code, and so gave `ErrCurrency` for `ERR CURRENCY ...`.

**Fix.** `errorcode.RestoreGenericCode` restores it for the importer, the client and the two places that had their own workaround. The one message whose second word was a code is reworded.

**Test.** `TestImportNamesAnIDThatIsNoUUIDv7`.

**Cost.** None.
