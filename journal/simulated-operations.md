# Simulating changes of members and forced failovers

**Problem.** A third of the losses that testers (models) found in 8207e64 involved a forced failover or a change of members. Random seeds had neither, and 4% of them ended blocked.

**Choice.** A second seeded test, so that mutants and regression seeds keep their schedules. It runs the production planner behind a model of the controller's I/O. Blocked seeds of the first test now end with a forced failover.

| oracle for a recovery | verdict |
|---|---|
| Cut the history back to the log that the planner chose. | It takes the product's word, and cannot check old voters that go on. |
| A branch for each recovery, which starts with what the survivors' disks hold and what the command says is kept. | Chosen. The mutant `S3-lagging-source` fails it in the fifth seed. |

**Found.** Two wrong answers ([reads](bugs/old-voter-serves-lost-writes.md), [the list of lost writes](bugs/restored-write-listed-as-lost.md)) and two outages
([a damaged source](bugs/unreadable-source-blocks-failover.md), [a demoted voter](bugs/demoted-voter-never-rejoins.md)).

**Mistakes in the new oracle and model.**

- The first 400 seeds added no node, since all had the same empty address. The test now requires that each kind of operation completes.
- The checker took two zones of one name in different regions for one zone. No earlier topology had such a pair as its only holders.
- It required a third forced failover to keep writes that the first had lost and the second had brought back. That command warns that it has missed the second.
  The same holds for a discarded suffix that only the missed failover had committed (seed 820000859).
- Its operator never repeated a forced failover. The runbook asks for that if the command waits for a survivor, as when the fence's restart finds damage in its log (seed 810001897).

**Left out.** Forged logs block a forced failover until the operator stops the nodes that status names, so blocked seeds with forged frames force none.
Seeds still end early after an [unnoticed rollback](bugs/unnoticed-rollback.md), which is outside the fault model.
