# A replaced primary served a slot map without its shard

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The machine booted again after a spare node had replaced it. Its `CLUSTER SLOTS` omitted its shard, and node-redis failed every payment to those slots.
- **Cause:** The store and the members refuse a removed node, so it kept its saved routes, in which it was the primary. It still reached another shard, and so did not count as isolated.
- **Fix:** A node that has lost its shard, and that the store refuses, answers `CLUSTERDOWN`. That also covers a replaced voter that names a primary of its time.
  Without a controller, so does a node that its saved routes call the primary, and that has not led since its start.
- **Test:** `TestWaitingSpareAndReplacedPrimaryRefuseRequests`.
- **Cost:** None.
