# A dead, replaced root node kept restarted mirrored cells down

**Found by** independent testing of the [fixes for superseded groups](emptied-mirrored-cell-serves-beside-superseded-root.md), which had caused it, so no release has it.

**Symptom.** After a full restart without that node, and the operator's confirmation, a mirrored cell refused writes whenever its voters restarted while the region of its mirror was down.

**Cause.** The confirmation reached only the refusal of root changes. The knowledge of all recoveries still awaited every former root node.

**Fix.** The endpoint holds the confirmation, and [one rule](cut-off-bystander-admits-superseded-groups.md) derives both from it.

**Cost.** None.

**Test.** `TestConfirmedRootAdmitsMirroredCellWithoutFormerRootNode`.
