# A half-open connection to a healthy primary failed requests for 5 s

- **Found by:** a tester (a model), as a lead in a record of random faults.
- **Symptom:** After a reset that only the node saw, a gateway client got `UNAVAILABLE` twice, and its next result after 5 s.
- **Cause:** A connection was reset only for a canceled request that had been sent. Requests that waited behind an unanswered probe, `CASCADE.SESSION` or clock reading left it to the response timeout.
- **Fix:** Canceling such a request resets the connection if that prerequisite is 1.5 s old and no caller's request is in flight.
- **Test:** `TestHalfOpenConnectionFailsOnlyOneRequest`, which has the same symptom without the fix.
- **On real processes:** A proxy before the primary silenced its open connections at the gateway's `CASCADE.SESSION`. Before the fix, two requests failed and the first result came after 5.0 s.
  With it, one failed and the first result came after 1.8 s, in two runs each. A connection that went silent with a write in flight took 1.8 s either way.
- **Cost:** A live primary that holds such a prerequisite for 1.5 s gets a needless new connection. No caller's request is in flight on the old one.
- **Limit:** The requests of the first 1.75 s still fail.
