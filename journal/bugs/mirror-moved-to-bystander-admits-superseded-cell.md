# A mirror that had moved during a partition vouched for its superseded cell

**Found by** independent testing of the [fix for cut-off nodes](cut-off-bystander-admits-superseded-groups.md).

**Symptom.** A cut-off region moved its mirror to a node on its side, failed, and was recovered from the former mirror. After its restart in isolation, a get was stale and an acknowledged put was dropped.

**Cause.** The restarted voters trusted a running replica of their own newest membership, but `--stopped` covers only the membership that the survivors know.

**Fix.** Only a replica that the root has recorded counts.

**Cost.** Until the root has recorded a moved mirror, a restarted cell needs a majority of the root.

**Test.** `TestUnrecordedMirrorAdmitsNoSupersededCell`.

## Open: the root

Nothing above the root records its membership. A majority that moves a replica in a partition, and is then lost, leaves a running replica that no survivor knows (`TestKnownBugRootReplicaFromPartitionConfirmsSupersededRoot`).

| Option, not built | Result |
| --- | --- |
| Trust no running replica | Each restart of a root node needs an operator while any present or former root node is down. |
| Require every silent node in `--stopped` | A recovery waits for the end of any other partition, or gets a false statement. |
| Trust a replica only once every replica of the membership before it has confirmed it, or an operator has | It could be complete, and needs that confirmation in the state of the root. |
