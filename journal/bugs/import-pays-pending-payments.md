# The import's advice made pending payments paid

Found by a tester, which is a model. For an export's pending rows it advised ignoring the column `status`. The balances then added up to -6,500, and retries of payments that no payee had got were duplicates.

**Cause.** One message served every status, and nothing read the manifest.

**Fix.** The import refuses an export whose manifest has a pending payment, with any option and also without the payments file. The advice is gone, and a pending row cannot be skipped. The manifest's row counts are compared too.

**Test.** `TestSkipInvalidLeavesOutOnlyWhatItCanAccountFor`.

**Cost.** An export to be imported needs stopped payments. An edited one needs its manifest moved away.
