# `inspect --first` omitted a staged write

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `inspect --key KEY --first SEQUENCE` printed nothing for a `SET` of 2 MB.
- **Cause:** The scan began after the staged parts, and the error for missing parts was discarded.
- **Fix:** The parts are read from the sequence that the transaction names.
- **Test:** `TestFilterFindsWriteWhosePartsPrecedeFirst`.
