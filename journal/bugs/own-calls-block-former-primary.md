# A former primary stalled its clients for a second

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** With two or more shards, each switchover stalled the former primary's direct clients for 1 s.
- **Cause:** Its dispatcher's calls, and other shards' deliveries, claimed not to know the new primary. The executor held them at the head of its queue until their timeout, before every client's request.
- **Fix:** The node's own calls are returned at once when another node leads.
- **Test:** `TestFormerPrimaryRefusesItsOwnCallsAtOnce`. In the tester's script, five switchovers now cost 8 to 23 ms.
- **Cost:** None.
