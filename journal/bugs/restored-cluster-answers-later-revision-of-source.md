# A restored cluster answers a read as of a later revision of its source

**Found by.** A review of the documented limits of a restore.

**Symptom.** The source writes a key after the restore. A get as of that revision on the new cluster exits 0 with the restored value.

**Cause.** A revision is a time, and names no cluster.

**Open.** No fix was attempted. The runbook begins by stopping the source.

**Test.** The expected failure `tests/knownbugs/testdata/restored-cluster-answers-later-revision-of-source`.
