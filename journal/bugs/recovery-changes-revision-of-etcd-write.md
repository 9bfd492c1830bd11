# A recovery gave a kept etcd write another revision (open again)

Found by independent testing of recovery at a6f3282a. A put that had returned revision 3 had a revision in microseconds after the recovery.

**Cause.** The replayed write saw the lost interval, and so reopened the namespace first.

**Fix and cost.** Those of [the aborted transaction](recovery-aborts-committed-transaction-that-source-has.md). The write, and each transaction that depends on it, is replayed with its own revision.
The key [cannot keep that revision](replayed-etcd-write-reuses-acknowledged-revision.md) afterwards, unless the source knows the write as committed.

**Test.** `TestReplayedEtcdWriteKeepsItsRevision`.

That half of the bug has therefore returned, as the lesser of the two: `cell.TestKnownBugRecoveryChangesRevisionOfKeptEtcdWrite` shows it.
