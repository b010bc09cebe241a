# The backup followed a replica that was minutes behind

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Behind a slow link, the backup lacked over a minute of payments while three voters were current.
- **Cause:** `RankDonors` accepted every streaming node, and ignored the lag that it had just polled.
- **Fix:** A node that lags by more than 5 s ranks after all others, the primary included.
- **Test:** `TestListDonorsPrefersCurrentHistory`, case "lagging replica".
- **Cost:** a change of donor can cost one whole snapshot.
