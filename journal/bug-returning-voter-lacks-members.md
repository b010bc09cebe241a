# A voter that missed a change of members could not vote with the new ones

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A voter was down while two others were replaced, and returned during an outage of the store. After the two remaining old voters were killed, three of five members ran, and wrote nothing until the store returned.
- **Cause:** Members and their addresses came only from the store. The voter refused the new members' connections, and could not dial them.
- **Fix:** A voter without a primary, or whose log names a member that it does not know, asks the other voters for their view. It takes a later layout of the same store, and saves it.
  That view is kept apart from the store's. Otherwise a store that trails the other voter for a moment would pass for a restored one.
- **Tests:** `TestReturningVoterFollowsAddedVoterWithoutStore`, which fails without the fix, and `TestViewOfPeerYieldsToTheStore`. In the tester's script the outage fell from over 45 s to 0.04 s, with five voters and with three.
- **Cost:** One request a second to each other voter, while a voter has no primary.

**Still open.** No voter that it knows runs. The relays and readers have the view too, but a stolen key of one could then name itself a voter. That needs layouts that a controller has signed.
`TestReturningVoterFindsAddedVoterWithoutKnownOnes` is an expected failure.

Another tester (a model) found that a voter which has missed a `readdress` does not ask while it follows a primary. When that died, the two running voters of three elected nobody, in 2 of 2 runs.
Asking whenever the store is silent would close that, and was not tried. `TestVoterWithPrimaryAsksForChangedAddresses` is the expected failure. It checks only whether the voter asks.

That tester showed two more outages on real processes, each in 2 of 2 runs. No fix was tried, and their expected failures check only the cause.

- A primary never asks. One that had missed `set-role` removed the promoted voter from the ack set, and one failure then stopped three voters (`TestPrimaryAsksForChangedRoles`).
- Any view of the store replaces that of a peer. After a restore of an earlier copy the primary forgot an added voter and was blocked, and `recover-store` needed `--accept-data-loss` (`TestRestoredStoreReplacesNoLaterViewOfPeer`).
