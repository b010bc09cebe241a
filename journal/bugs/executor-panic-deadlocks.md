# A panic on the executor hung the process instead of ending it

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A repair request for shard -1 blocked a primary's executor until a restart.
- **Cause:** The node did not check the other shard of the channel. The dispatcher panicked on that index while it held its mutex. The executor's deferred cleanup then passed it the same entries again, and waited for that mutex.
- **Fix:** The node refuses a channel outside its routes. The executor skips its cleanup during a panic, and the mutex is released in one.
- **Test:** `TestPanicCallsNoFurtherCallback`, and the invalid repairs in `test/operations/channelaccess_test.go`.
- **Cost:** None.
