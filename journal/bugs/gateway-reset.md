# RESET left a gateway connection authenticated

Found by a tester (a model). It was answered as an unknown command.

**Cause.** The gateway lacked it.

**Fix.** It now restores the state of a new connection.

**Test.** `TestResetEndsAuthentication`, seen to fail without the fix. The case was not rerun on real processes.
