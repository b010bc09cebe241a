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

## Changes that the log does not show

Another tester (a model) showed three more outages on real processes, each in 2 of 2 runs.

| symptom | cause | fix | test, which fails without it |
|---|---|---|---|
| A voter had missed a `readdress`. When the primary died, two running voters of three elected nobody. | It asked only once it had no primary, and then at the old address. | A voter also asks until it has read its store, and whenever its watch cannot resume. | `TestVoterWithPrimaryAsksForChangedAddresses` |
| A primary had missed `set-role`, and removed the promoted voter from the ack set. One failure then stopped three voters. | A primary never asked. | The same. | `TestPrimaryAsksForChangedRoles`, `TestPrimaryAsksAgainOnceItsWatchFails`, `TestPrimaryAdmitsVoterThatWasPromotedWithoutIt` |
| After a restore of an earlier copy of the store, the primary forgot an added voter and was blocked. `recover-store` needed `--accept-data-loss`. | Any view of the store replaced that of a peer. Status omitted the peer's, so the controller also rewrote the copy's layout, which raised its revision. | The peer's view stays until the store has reached its revision, or is replaced. Status reports it. | `TestRestoredStoreReplacesNoLaterViewOfPeer` |

In the tester's scripts the outages fell from over 35 s to at most 0.4 s. The simulator has no views of peers, so its seeds say nothing about this fix.

A store that trails the peer's view is not marked as restored, because its watch may only be late. Operations then wait and name `recover-store`, but `status` has no warning of its own.

**Cost.** While the store is down, each voter fetches every other voter's view once a second.

**Ending.** Controllers now sign each layout, and a voter also asks four relays or readers a second. See [history identity](../history-identity.md).
