# Cuts hold a part of one large etcd deletion (open)

**Found by.** Independent review of the manual at a6f3282a, and then reproduced.

**Symptom.** During one `DeleteRange` of 60,000 keys, a cut had 24,000 of their native rows. A namespace is one key group, of which a cut must have all of a write or none.

**Cause.** Above 10,000 keys or 32 MiB, each step deletes its rows at its own revision of the cell. Only etcd reads hide a pending write.

**Fix.** None yet. [The leader completes the steps](large-deletion-stops-halfway-after-node-stop.md), so the part now lasts only as long as they do.

| Option | Assessment |
| --- | --- |
| Keep the reported position of the cell below the first step | Tried: default scans and backups failed as lagging on 2 cores. It also delays the other keys of the cell, and leaves reads as of a time and feeds unchanged. |
| Delete the native rows in the last step | By estimate about 2 s for a million keys, in which no cell of the event loop runs. Not built. |
| Let a snapshot within the steps read the state before them | A scan at a cut, and the changes since, would no longer add up to the next cut. Not built. |
| Write all steps at the revision of the first, and hold them as an intent | It could be complete. Current native reads must then wait too, the state row and a key that is put and deleted need several versions at that revision, and splits, merges, recoveries and restores must carry the intent. Not built. |

**Test.** `simulation.TestKnownBugCutHoldsPartOfEtcdDeletion`.
