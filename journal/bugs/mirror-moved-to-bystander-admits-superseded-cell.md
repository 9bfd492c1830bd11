# A mirror that had moved during a partition vouched for its superseded cell

**Found by** independent testing of the [fix for cut-off nodes](cut-off-bystander-admits-superseded-groups.md).

**Symptom.** A cut-off region moved its mirror to a node on its side, failed, and was recovered from the former mirror. After its restart in isolation, a get was stale and an acknowledged put was dropped.

**Cause.** The restarted voters trusted a running replica of their own newest membership, but `--stopped` covers only the membership that the survivors know.

**Fix.** Only a replica that the root has recorded counts.

**Cost.** Until the root has recorded a moved mirror, a restarted cell needs a majority of the root.

The same holds for [voters and root replicas](recovery-ignores-replicas-moved-in-partition.md).

**Test.** `TestUnrecordedMirrorAdmitsNoSupersededCell`.
