# The copied child of a lost split was never fenced

- **Found by:** `TestDisastersAmongChanges`.
- **Symptom:** A lost node returned on a copy of its directory, and its peers on empty disks. It kept the child of a lost split for good, and the
  writes of that child never appeared among the fenced data. If the child had no checkpoint, its parent stayed too, and no replica of the parent could move to that node.
- **Cause:** Only its keys show that a recovery has lost a child. A copy loads them once all its voters have answered or it is fenced, and neither could happen.
- **Fix:** After a recovery, the node reads the first key of each unloaded child that the directory lacks, from its parent or its checkpoint.
- **Cost:** One read of each such checkpoint's state.
- **Test:** `TestCopiedChildOfLostSplitIsFenced`.
