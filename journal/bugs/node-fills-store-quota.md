# A reader's key could fill the store's quota

**Found** by a reviewer, which is a model, by reading. It was not run on real processes.

**Cause.** A node could rewrite its boot record at any size and rate, and etcd keeps every version for up to a minute. A voter could also create any
number of keys beside its marks.

**Fix.** Each member limits each node's writes to 256 KiB a second, with a burst of 4 MiB. A voter may write only the two keys of its marks.

**Test.** `TestNodeCannotFillTheStore` fails on 8207e64.

**Cost.** None: a primary writes up to 16 KB a second. An `external_store` has no such limit, and Cascade cannot add one: nodes connect to it
directly, and a stolen key does not run a node's code.

**Ending.** That is a limit, and docs/security.md states it: the quota belongs to another system, which nodes reach without any Cascade process in between.
