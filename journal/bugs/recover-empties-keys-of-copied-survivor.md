# `recover` emptied keys that a copied survivor held

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** The survivor had missed a split and ran on a copy of its directory. The child was `no_source`, and `--allow-empty` dropped its keys.
- **Cause:** A copy loads no data before it is admitted, so the plan assumed that it had the range of the directory.
- **Fix:** The node reads the range from the checkpoint, applies the committed split entries to it, and reports the children that have no checkpoint
  yet. It also reports splits that the root lacks. The plan waits for that inspection. Loading the whole replica was rejected, because admission
  rewinds it.
- **Cost:** The first survey of a restored node is repeated once its checkpoints have been read.
- **Test:** `TestRecoveryOfChildKeepsItsKeysAndReportsParent/copy`, `TestCopyWithUnsavedChildBecomesItsSource`.
