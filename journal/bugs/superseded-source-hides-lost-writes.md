# A source from a superseded recovery hides lost writes from the lost interval

**Found by** independent testing of [the choice among kept checkpoints](superseded-checkpoint-displaces-running-replica.md).

**Symptom.** A cell loses all its voters, and continues from the checkpoint of a superseded recovery of the root. A put that the prevailing history has acknowledged is gone, below `lost_after`.

**Cause.** The interval starts at the last revision of that checkpoint, which is of the other history.

A superseded node whose WAL is corrupt also abandons its disk before it learns of the later recovery. Its checkpoint then outranks that of a member by its epoch, even if the member has the put.
Its reports equal those of a recovery that a recovered root has forgotten, in which the higher epoch is right. A checkpoint would have to name its recoveries of the root; that was not attempted.

**Failed attempt.** 15d0dfa3 made the interval of a superseded source include all history, like that of a fenced one. That put the write inside the interval, but independent testing showed two regressions, so it was undone.
They affected each recovery from a superseded disk:

- The last entries were replayed as if the cell had been recovered already. An acknowledged etcd put got another revision, and the first put of a namespace became unreadable. Marking the history after that replay removed both symptoms in one run each.
- A namespace without writes was closed as emptied, because `GetEmptiedThrough` takes an interval that starts at 0 for an empty start. From the code, a fenced source has that effect too.

**Tests.** `TestKnownBugSupersededSourceLosesPutBelowLostAfter`, `TestKnownBugLostIntervalStartsAtRevisionOfSupersededRoot`, `recovery.TestKnownBugCorruptDiskOfSupersededRootOutranksMember`.

**Since 0.6.** Each checkpoint now names its forks, and the interval starts at the first that differs. A fenced source no longer counts as emptied. See [Lineages](../lineages.md).
