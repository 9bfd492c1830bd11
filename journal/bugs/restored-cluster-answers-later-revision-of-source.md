# A restored cluster answers a read as of a later revision of its source

**Found by.** A review of the documented limits of a restore.

**Symptom.** The source writes a key after the restore. A get as of that revision on the new cluster exits 0 with the restored value.

**Cause.** A revision is a time, and names no cluster.

**Open, with no fix for requests that name no cluster.** The new cluster receives nothing from the source after its backup, so it has the same state whether or not the source has written at R.
A read as of the time R is valid if the source has not, and the two requests are identical. Revisions that named their cluster by a residue would
[refuse valid times](../lost-interval-end.md#residues-with-tokens-that-start-with-their-epoch), and two restores of one backup could not agree on different residues.
A client that [names its cluster](../../docs/security.md#which-cluster) is refused. The runbook begins by stopping the source. An independent review confirmed the argument.

**Test.** The expected failure `tests/knownbugs/testdata/restored-cluster-answers-later-revision-of-source`.
