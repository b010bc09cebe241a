# The simulator's checker excused more than it had to

Reviewers, which are models, found these by comparing the checker with that of 8207e64. Most came with the branches for forced failovers.

| check | what it excused | what it excuses now |
|---|---|---|
| T4 | Any errant node whose commit was outside the primary's branch. | One whose commit a lossy recovery has removed. |
| P3 | A commit of any branch, on any node. | A lost frame only before the node adopts the later origin, or in storage that it does not expose. |
| T7 | Any claim that fitted a later branch, and any commit beyond that branch's end. | A claim that fits a later branch which has the node's commit. |
| durability | Everything after a scripted rollback. | That node's copy, until the next commit. |

Three in ten forgeries also left the node's seal alone, which is the easy case. That is now a fault of its own, and adopted forged frames rose from 193 to 253 in 3,000 seeds.

One finding was no weakening. The checker tells equal zone names of two regions apart, and so has the product since before 8207e64.

The stricter checker found no new bug in 7,500 seeds of `TestSeeds` and 6,500 of `TestOperationSeeds`.

A later review undid two more exemptions. A recovery that reports no loss may cancel no branch with commits, even after a disk fault. The operator starts spare nodes only if the refusal asks for one.
None of this costs the product anything. No mutant shows that the stricter checks catch more.
