# A restart or a burst lifted the disk share of a prefix

**Found by** independent testing of the [disk shares](paused-prefix-fills-disk-on-failover-or-split.md), on a follower with about 0.5 GiB.

**Symptom.** A follower without other data paused after its restart, or after a burst had reached its reserve. The prefix wrote on, and its neighbours refused puts after the loss of one other node.

**Cause.** The WAL keeps the size of a burst, and passed for other data. Only a flag in memory prevented that, and only above the reserve.

**Fix.** A node also stops the prefix if its WAL, with the spare segments, exceeds all other data and would alone be enough space for the prefix. That needs no stored state.

**Failed attempt.** Adding the WAL to the free space let a nearly full mirror stop the prefix, in `TestFullFollowerOrMirrorDoesNotStopPutsOfPrefix`.

**Cost.** A full disk of which the WAL takes more than all other data stops the prefix.

**Test.** `TestLogOfBurstDoesNotLiftDiskShare`.

## Closed by deferred history: more other data than WAL

On a disk with under about 0.5 GiB above its reserve, and more other data than WAL, a burst still gives the exemption of a nearly full node. The sizes are then
those of a disk that other data has filled after the prefix, which must not stop it.

That was a security hole, because the exempt follower paused, and had to copy all that it had missed after a failover. It now [votes without that history](../deferred-history.md), so the exemption
no longer lets the prefix fill the disk. The test of the known bug did not notice that, because it asserted only that the prefix resumes. No product code had to change.

`TestFollowerKeepsDiskShareAfterBurstBesideOtherData` replaces it. The prefix is offered twice the capacity of the follower, and the other follower is then killed.

| Product | Result |
| --- | --- |
| Unchanged | The follower stays above its reserve and votes. The prefix refuses puts and accepts a delete, and a neighbour accepts a put. |
| Without the pause | The follower has 1.0 MB free, with a reserve of 4.2 MB. |
| Without deferred history | The cell has no majority, and the delete fails. |

Two cases keep the earlier behaviour: a cluster whose upgrade from 0.5 is not finalized, and a follower that [may have the last whole history](disjoint-gaps-lose-history.md).
