# A silent donor held a snapshot for twice its timeout

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A voter that commits needed was copying from a donor that lost power. Writes stopped for 39 to 41 s, against the promised 30.
- **Cause:** The first stream to time out, after 15 s, saw that another had progressed slightly later, and asked the silent donor again for another 15 s.
- **Fix:** A stalled stream is repeated only once another one makes new progress. Otherwise the session ends 15 s after its last byte.
- **Cost:** If one connection alone is lost just after the other streams have finished, the receiver opens a new session, and keeps its files.
- **Test:** `TestSilentDonorCostsOneStallTimeout` takes 16 s, and 30 s without the fix.
