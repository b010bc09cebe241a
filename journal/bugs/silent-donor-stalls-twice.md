# A silent donor held a snapshot for twice its timeout

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A voter that commits needed was copying from a donor that lost power. Writes stopped for 39 to 41 s, against the promised 30.
- **Cause:** The first stream to time out, after 15 s, saw more recent progress, and asked the silent donor again for another 15 s. There were two sources of that progress.
  Another stream's last byte can be slightly later. And Go's reader of chunked HTTP returns the start of an incomplete chunk only with the error that ends it, so the timeout itself counted as progress.
- **Fix:** Bytes that come with an error are no progress, and a repeated request ends when the session has had none for 15 s.
- **Wrong guess:** The first fix covered only the later byte. Its test passed, and the tester's script still took 40 s. A goroutine dump showed all three streams in their second request.
- **Cost:** A stream whose connection alone is lost has less time for its second attempt, unless another stream progresses.
- **Test:** `TestSilentDonorCostsOneStallTimeout` takes 16 s, and 30 s without the fix.
