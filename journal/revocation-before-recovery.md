# A recovery is refused while the old voters could commit

**Problem.** `force-failover` printed a warning if the unreachable voters could still commit, and went on. A reviewer (a model) ran it beside isolated voters: the old primary
then acknowledged a payment that the new one lacked. A tester (a model) saw paused voters acknowledge 2 to 19 such writes when they resumed. Every other failover revokes the old primary first.

**Decision.** `planner/revocation.go` refuses unless one of three things holds for the voters that cannot be fenced.

| evidence | why it suffices |
|---|---|
| The survivors would win an election by the newest membership that they have. | The others can neither commit, nor elect, nor change that membership. |
| The unconfirmed nodes share one zone. | No rule commits within a zone. |
| `--confirm-stopped` covers them. | The operator's word. It goes into the audit log. |

The check runs again on the replies to the fence, so a survivor that fails in between does not count as fenced.

**What must count as a voter.**

- With a lost or restored store, every unreachable node. Another store may have promoted a reader, and no survivor would know. The survivors' membership then proves nothing either.
- For the one-zone case, unreachable relays and readers too. An isolated primary may follow an earlier layout in which they are voters. The refusal still names only voters, since stopping those suffices.
- Members of the recorded ack set that the layout has dropped.

**Rejected.**

| option | why not |
|---|---|
| Count a refused connection as stopped. | A supervisor restarts the process a second later, and it may then be isolated. |
| Count every unreachable node with a current store too. | It would also cover a recovery by the old controllers after their region has returned. But each loss of the home region would then need a second region stopped whenever its link led through the first. The runbook keeps old controllers off instead. |
| Make a voter ask the members after a pause, before it acknowledges. | It needs a threshold for the pause and a check on the commit path, and does nothing for isolated voters. |
| A lease. | See [isolated old voters](bugs/isolated-old-voters.md). |

**A trap.** The fence erases a survivor's membership and incarnation, so a second attempt of the same operation could no longer prove the quorum, and would have left the shard fenced.
The accepted plan therefore carries the quorum, which holds while its members answer and no log has grown.

**The limit.** Take two runs in which the same nodes are silent: destroyed in one, isolated in the other. The controller and the survivors receive the same messages, so they accept the confirmation in both or in neither.
In neither means that no region's loss can be recovered. The isolated voters cannot tell the second run from an outage of the distant regions, in which they must go on.

**Evidence.** The simulator's operator first tries each recovery without a confirmation. If that is accepted, the checker fails any later reply of the replaced voters, whatever the planner has said.
In 1,500 seeds, 741 recoveries were refused, 361 revoked the old voters, and none of those saw such a reply. `test/operations/revocation_test.go` has the isolated, paused and two-store cases on real processes.

**`--rule`.** Under `cross_region` with two regions, the survivors of one cannot meet the rule, and the refusal advised another zone. It now tries `majority`, and names `--rule majority` only if that would work.
