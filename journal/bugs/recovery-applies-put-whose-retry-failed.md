# A recovery applies a put whose retry failed its condition

**Found by** `TestDisastersAmongChanges`, seed 70 of 70, at 5df3612.

**Symptom.** A conditional put was answered without an effect. After a recovery, its key had that value, at a revision within the reported lost interval.
The checker reports `refusal`, `linearizable` and `cut_read`.

**Cause.** The first attempt stays uncommitted in the log of a leader that is cut off. The retry reaches the next leader, and fails its condition. That majority is then
lost, and the former leader, as the source, applies its whole log. The test shows this sequence; for seed 70 it is inferred from the log and the history.

**Failed attempt.** The source dropped its uncommitted entries. The put then had no effect, but `TestRecoveryKeepsUncommittedPutWhoseRetrySucceeded` lost an acknowledged put in both seeds.
`TestCopiedDirectoryBecomesSource` lost one in one of two seeds, without any retry or partition, 100 ms after its acknowledgement: the commit index reaches the disk only with later entries.

**Partial fix.** A node that repeats a write after an unknown outcome sees the failure, and may survive. It keeps the last 1,024 such request IDs in memory. The survey collects them, the directory records them
with the recovery, and the source gives those commands the deadline 0. They still take their revisions, so no later write changes. It needs `FeatureLevelCorrectedApply`, and costs the write path one branch.
It does not cover a retry by the client, which no node can tell from a first attempt, a node that has restarted, an etcd request, or a transaction that has executed its `else`.

**Why the rest cannot be fixed.** Take these three requirements.

1. A majority answers a conditional write definitely, without any other replica.
2. A recovery keeps each acknowledged write that its source has, and reads only the survivors.
3. A write that has failed its condition has no effect.

The leader A stores a put P and is cut off. The client repeats P at B, which leads with C. In run X another put precedes it, and in run Y none does. By 1, B reports a failure in X and a success in Y.
No message leaves B and C except these answers, and both are then destroyed. Every survivor has the same state in X and Y, so the recovery does the same in both. By 2 it applies P in Y, so it does in X, against 3.

Each requirement is needed for the contradiction, and giving up another costs more:

| Give up | Result |
| --- | --- |
| 1 | B never received the first attempt, so any failed condition may be a retry. No compare-and-swap could fail while one voter or mirror that has missed an election is down. |
| 1, for marked retries only | Each failover that leaves the former leader down would end the failed retries as unknown, although no recovery follows. |
| 2 | The failed attempt above: acknowledged writes are lost after an ordinary power loss. |
| 2, for a leader that has kept running | It has acknowledged none of its tail, but Y still loses an acknowledged write, and a restart brings X back. |

**State.** It is a [limit of the promises](../limits-of-the-promises.md). Of seeds 1 to 100 of `TestDisastersAmongChanges`, only seed 70 fails. The failed retry lies in the lost interval, for which the manual states that every outcome is unknown. The checker permits the effect only if the write was retried, and its
failure and its effect are in the same interval (`TestRecoveryAppliesOnlyFailedRetryWithinItsInterval`). It does not see the retries of the Go client, whose failures must have no effect.

**Tests.** `TestRecoveryAppliesNoPutWhoseRetryFailedOnSurvivingNode`, `TestExpiredRequestChangesNoOtherRevision`; for the rest `TestRecoveryAppliesPutWhoseRetryFailedOnlyInLostInterval`, `TestRecoveryKeepsUncommittedPutWhoseRetrySucceeded`.
