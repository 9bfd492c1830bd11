# A recovery gave a kept etcd write another revision

Found by independent testing of recovery at a6f3282a. A put that had returned revision 3 had a revision in microseconds after the recovery.

**Cause.** The replayed write saw the lost interval, and so reopened the namespace first.

**Fix and cost.** Those of [the aborted transaction](recovery-aborts-committed-transaction-that-source-has.md).

**Test.** `TestReplayedEtcdWriteKeepsItsRevision`.
