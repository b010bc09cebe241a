# Examples failed as written, and three errors hid their cause

Found by a tester, which is a model. The mistaken `DEL` of the backup example got `NOPERM`, both `ATOMIC` examples `EXPIRED`, and `cascade init --restore-of` lacked two options.
An import without `--ca-file` said only `EOF`, one through a gateway named an unknown command, and one under a read-only account advised a second run. `cascade write` printed a key's escape characters. `force-failover --dry-run` called a request allowed below the warning that it is refused.

**Cause.** The examples had not been run since the default role and the request ids came. The errors were passed on as they arrived.

**Fix.** The examples are corrected. The three errors name the option to change, and the one place that prints a command's error replaces control characters. A dry run says only that it has planned the request.

**Test.** `TestConnectErrorNamesItsUsualCause` and `TestPrintedErrorHasNoControlCharacters`. The three errors were also produced on a cluster with TLS. No test runs the examples.

**Cost.** None.
