# After a lost split, one cell had no source until the next one had two voters

**Found by** independent testing of the operator's tools at 4de92270.

**Symptom.** A recovery lost a split, and its only voter split at a higher key and was lost too. With one node of the earlier majority, the lower cell stayed `no_source`, although that node had all its keys.

**Cause.** The child of the lost split stayed as the donor of the upper cell until that had a second replica. The lower cell can use it only as a kept checkpoint.

**Fix.** Such a child becomes a kept checkpoint once the upper cell has started its epoch.

**Cost.** If that source is then damaged, the upper cell continues from the checkpoint, whose lost interval includes all earlier history.

**Test.** `TestOneNodeRecoversBothCellsAroundLostSplit`.
