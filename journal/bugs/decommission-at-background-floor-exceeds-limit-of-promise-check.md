# Scans starved the copies of a decommission

**Found by** `make test-promises-plain` at b066a1de, beside the simulations on a machine with a load of 80 to 150.

**Symptom.** A decommission took 70 s, where the check allows 60 s. One copy of 8.6 MB took 54 s. No answer was wrong.

**Cause.** A copy has one batch in flight, which waited behind the pages of all scans in the [throttle](../../docs/flow-control.md#background-work) of its source, and again in that of its receiver.
The batch shrinks while it waits for over 200 ms, so it fell to 16 KiB per two such waits. On four cores with four busy loops, this command showed it in its second decommission:

```sh
bin/promisecheck -binary bin/cutline -seed 1 -restore -bench-rate 20000 -procs 1 -faults decommission,interrupted-move -duration 90s
```

The metrics had every node near its least rate of 512 KiB/s, and the receiver got about 150 KiB/s for all its copies. A model with 11 scans at each end gives a copy 4% of the least rate.

**Fix.** Moves wait in a queue of their own, which has the same rate as the other background work and at least 2 MiB/s. That command then passed, and its decommissions took at most 20 s, including the return to health.
The mode of `make test-promises-plain` passed all of 9 runs on four cores, five of them beside four or eight busy loops. Only the last also tested the mutations. Its decommission took 10 to 18 s. It is a stage of `.ci/run` again, with the same limit.
Repairs and mirrors were already exempt from the throttle.

| Option, on paper | Why not |
| --- | --- |
| Moves pass scans in one queue | A long move would stop all scans, backups and imports of its nodes. |
| Half of the rate each | At 256 KiB/s, that copy alone takes 33 s. |
| No throttle for a decommission | 32 MiB/s would delay the requests of a saturated node. |

**Cost.** While a congested node both moves and scans, its background work is twice the earlier least rate, and five times on one core. The effect on its requests was not measured.

**Tests.** `transfer.TestMoveAndScansEachGetFloorRate` and `TestScansDoNotStarveDecommission`. Both fail with one queue.
