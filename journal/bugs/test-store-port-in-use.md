# A test's store failed to bind its port

- **Found by:** a developer (a model), in 2 of about 80 starts of a dev cluster with an `external_store`.
- **Symptom:** The etcd member in the test's process failed with `address already in use`, and the cluster's start timed out.
- **Cause, by reading:** A new member listens on its peer port, closes it, and lets etcd bind it. A node that the test forks meanwhile holds the listener until its exec. A controller forks nothing.
- **Fix:** `storetest.StartMember` repeats the start after that error, and no other.
- **Cost:** None to the product: only the tests' helper changed.
- **Test:** `TestNodeCannotFillExternalStore` with a high `-count`.
