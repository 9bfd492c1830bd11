# The copied child of a lost split was never fenced

- **Found by:** `TestDisastersAmongChanges`.
- **Symptom:** A lost node returned on a copy of its directory, and its peers on empty disks. It kept the child of a lost split for good, and the
  writes of that child never appeared among the fenced data.
- **Cause:** Only its keys show that a recovery has lost a child. A copy loads them once all its voters have answered or it is fenced, and neither could happen.
- **Fix:** After a recovery, the node reads the first key from the checkpoint of each unloaded child that the directory lacks.
- **Cost:** One read of each such checkpoint's state.
- **Test:** `TestCopiedChildOfLostSplitIsFenced`.
