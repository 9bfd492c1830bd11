# A leader with space filled the disks of its followers

**Symptom.** In the simulation, both followers of a cell had 1 MiB above their reserve, and the leader had no limit. Puts of 16 KiB were
acknowledged until the WALs of both followers failed with `ENOSPC`, at put 319. The cell then refused gets and deletes for as long as the
run lasted, so nothing that a client could do would free space. The status said that the leader was cut off.

**Cause.** Only the leader checked the budgets.

**Options.**

| Option | Result |
| --- | --- |
| Refuse puts once any voter is full | Not built. One small disk would stop all writes of a region of three nodes, although the fault model tolerates the loss of that node. |
| Refuse puts once the live voters with space are no majority | Chosen. Pings and pongs carry one flag. While no peer is full, a write pays one more atomic load. |

A full follower that its cell does not need [pauses](follower-outside-quorum-fills-its-disk.md).

**Test.** `TestLeaderWithSpaceKeepsDiskReserveOfItsQuorum` in `internal/tools/simulation`.
