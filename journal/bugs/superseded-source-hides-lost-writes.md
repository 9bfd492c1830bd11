# A source from a superseded recovery hid lost writes from the lost interval

**Found by** independent testing of [the choice among kept checkpoints](superseded-checkpoint-displaces-running-replica.md).

**Symptom.** A cell lost all its voters, and continued from the checkpoint of a superseded recovery of the root. A put that the prevailing history had acknowledged was gone, below `lost_after`.

**Cause.** The interval started at the last revision of that checkpoint, which was of the other history.

**Fix.** A node records the disks that it has abandoned for a later recovery. The lost interval of a source from such a disk includes all history, like that of a fenced one.

**Failed attempt.** The history was marked as lost before the entries after the checkpoint were applied, which left their revisions outside the interval. It is now marked after them.

**Cost.** The earlier cuts and pins of such a cell expire, even if only one history has used it.

**Open.** A superseded node whose WAL is corrupt abandons its disk before it learns of the later recovery. If no replica runs, its checkpoint outranks that of a member by its epoch, and an acknowledged put is dropped outside the interval.
Real nodes showed that in 3 of 3 runs. Its reports equal those of a recovery that a recovered root has forgotten, in which the higher epoch is right. A checkpoint would have to name its recoveries of the root; that was not attempted.

**Tests.** `TestCellOfSupersededRootContinuesFromKeptCheckpoints`, `recovery.TestKnownBugCorruptDiskOfSupersededRootOutranksMember`.
