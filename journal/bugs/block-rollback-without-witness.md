# A block-level rollback is undetected without a witness

This is a [limit of the promises](../limits-of-the-promises.md).

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** A rolled-back replica and one that was down form a majority, which lacks an acknowledged write.

**Cause.** Both disks are then identical to those of a run in which the write never happened, and the third node is down in both runs.

**Fix.** None is possible, and no code was tried. In the run without the write, the third node may only be cut off, and cells with a majority must keep accepting writes in a partition. The two replicas therefore serve in that
run, and cannot tell the other from it. A second review looked for evidence outside those two disks:

| Evidence | Result |
| --- | --- |
| The time of the last record, or a mark of a clean stop | A snapshot at time T equals the disk after a power loss at T. |
| A counter on another volume, or the boot ID | A snapshot of the machine restores that volume too, and a power loss also changes the boot ID. |
| The positions in the root's log | They reach the root sooner than a witness saves a stamp (500 ms), but a region must restart without the root (I8), and any reachable witness detects an older snapshot. |
| Treating each restart as a copy | It closes the gap for a minority, but a power loss with one dead machine would then need `recover`. The promise on crashes of a minority forbids that. |

**Cost.** None.

**Tests.** `TestBlockRollbackLosesWriteOnlyWithoutWitness`.
