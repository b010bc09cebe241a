# Idle connections locked out clients

**Found** by a tester, which is a model, on real processes: with `max_connections` idle connections, with or without credentials, every new client was refused for as long as one client kept writing.

**Cause.** The limit always refused the newest connection, and a primary that committed anything counted as usable.

**Fix.** A connection counts towards the limit only after an authenticated request. Until then, or once it has been idle for 10 s outside `MULTI` and `WATCH`, a new one replaces it. A primary that must still refuse clients hands over, whether or not it commits. Connections that can be replaced cause only a warning, so nobody without credentials can move the primary.

**What failed.** The first version added `Server.IsFull` and never called it, while this file already claimed the handover. The first test of the handover passed without the fix, because an overloaded machine elected another primary anyway; it now sets a long `failure_timeout`. I also assumed that the minimum tenure would pace the handovers, but a second tester measured one every 5 to 6 s: a successor fills too late to count as slow. A node now remembers that it was full (`TestPrimaryThatIsFullAgainStaysForMinimumTenure`).

**Tests.** `TestUnauthenticatedConnectionsDoNotLockOutClients` and `TestFullPrimaryHandsOverWhileItCommits` fail without the fix. In the original reproduction a new client now gets in after 9 s.

**Cost.** Idle connections can be closed at the limit. Clients that fill every primary cause one handover for each voter, and then one a minute: 3 in the first minute of that test, in place of 10.
