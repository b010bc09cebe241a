# A backup waited for each of several silent donors

- **Found by:** a tester (a model), once. A developer (a model) repeated it on real processes.
- **Symptom:** Five voters were paused just after the backup had listed its donors. It archived nothing for 61 s, although a relay answered.
- **Cause:** A read fails after 15 s of silence, and the next donor came from the same list, however old that was by then.
- **Fix:** After a failure, a list that is over 4 s old is renewed. Donors that are missing from the new list come last.
- **Rejected:** dropping those donors. If the rest have purged the next frame, the backup would start a new generation without having asked them. Listing after every failure costs 2 s each time while any member is silent.
- **Test:** `TestDonorsThatStillAnswerFollowSilentOne`. On real processes the gap fell from 61 s to 18 s, in one run each. The first silent donor still costs its 15 s.
- **Cost:** One more status request to each member after a slow failure.
