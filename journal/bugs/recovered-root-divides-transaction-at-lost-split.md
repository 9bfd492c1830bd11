# The cuts of a recovered root can have half of a transaction from before a split

**Found by** seed 2359 of `TestRandomDisasters`, on the code that added [lineages](../lineages.md). Later commits change the schedule of that seed. The code below is the same in release 0.5.

**Symptom.** A scan at one of the first cuts of a recovered root returned one row of a transaction, and not its other writes in the scanned range.

| Time | Event |
| --- | --- |
| 28.347 s | A transaction commits in one cell. |
| 28.355 s | The last cut that the later source of the root has. |
| 28.5 s and 29.25 s | The cell splits twice, between the keys of that transaction. |
| 29.9 s | The cell and the root lose their majorities. |
| 38 s | The root is recovered, with a survivor's directory that has both splits. |
| 46.8 s | The scan reads the 35th new cut from mirrors. The cells are not recovered yet. |

**Probable cause,** from the log and the code; the positions of that cut were not printed. When the root records a split, it raises both halves to its revision. `recoverRoot` instead takes the splits of the surveyed directory,
which has no revisions, and gives each part the position of the whole cell in the last cut. That is consistent until one part reports a later position and another does not.

| Option | Result |
| --- | --- |
| Raise the parts when their nodes repeat the report of the split | The report of a position can arrive first. |
| Send the revisions of the splits with the survey | It covers only cells with a surviving replica. |
| Record the revision of its last split in each `directory.Cell`, and start from at least that | Kept, as `Cell.LayoutRevision`. It covers all cases, from `upgrade finalize` on. |

**Test.** `state.TestRecoveredRootStartsPartsOfLostSplitAtItsRevision`. Seed 2359 passes on its own code with only this fix, but the larger directory may have changed its schedule.
