# The empty child of a lost split was never deleted

- **Found by:** `TestDisastersAmongChanges`, in 1 of its first 72 seeds.
- **Symptom:** After a recovery, the node of a mirror kept a replica without keys for good, and sent five queries per second for it.
- **Cause:** A message had created the replica before the split reached the mirror. Only a tombstone or a replica on another node could tell it that the
  split was lost, and all those disks were gone.
- **Fix:** After a recovery, a child that the directory lacks is discarded after 10 s if it has no term, no entry and no membership. Its tombstone removes no replica,
  because the node cannot know that the split is lost. If it is not, the split or the next message creates the replica again, in the same state.
- **Cost:** None. The WAL can now hold a tombstone of generation 0.
- **Test:** `TestEmptyChildOfLostSplitIsDiscarded`.
