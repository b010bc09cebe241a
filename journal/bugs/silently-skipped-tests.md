# Fault tests were skipped without a trace

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** Without root, a tmpfs in a user namespace, `pidfd_getfd` or enough cores, five groups of fault tests were skipped, and `.ci/run` printed only `ok`.
- **Cause:** `go test` shows a skip only with `-v`.
- **Fix:** Those tests record their skip with `skiptest.SkipUnsupported`, and `.ci/run` lists each with its reason before the summary. A skip still fails no stage, since a contributor need not have root.
- **Test:** `TestEachSkipIsRecorded`.
- **Cost:** None.

The same review made two more points:

- `go test ./...` allows 2 s during a re-parent. That stays: its packages share the machine. The `faults` stage runs the same scenario with the promised 100 ms.
- The [independent check](../independent-check.md) of e444e1d omitted many features, which it lists. Later testers (models) covered more of them on one machine, and their finds are the `bug-` files here.
  No check has used Amazon S3, and none has used separate machines since that commit.
