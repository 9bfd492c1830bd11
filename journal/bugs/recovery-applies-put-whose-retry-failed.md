# A recovery applies a put whose retry failed its condition

**Found by** `TestDisastersAmongChanges`, seed 70 of 70, at 5df3612.

**Symptom.** A conditional put was answered without an effect. After a recovery, its key had that value, at a revision within the reported lost interval.
The checker reports `refusal`, `linearizable` and `cut_read`.

**Cause.** The first attempt stays uncommitted in the log of a leader that is cut off. The retry reaches the next leader, and fails its condition. That majority is then
lost, and the former leader, as the source, applies its whole log. The test shows this sequence; for seed 70 it is inferred from the log and the history.

**Failed attempt.** The source dropped its uncommitted entries. The put then had no effect, but `TestRecoveryKeepsUncommittedPutWhoseRetrySucceeded` lost an acknowledged put in both seeds.
`TestCopiedDirectoryBecomesSource` lost one in one of two seeds, without any retry or partition, 100 ms after its acknowledgement: the commit index reaches the disk only with later entries.

**Why no fix is possible without that loss.** The two tests differ only in whether the lost majority had a competing put, so the retry fails in one and is acknowledged in the other. The source was cut off
before that, and has the same log in both. It either applies a put that failed, or drops an acknowledged put that it holds. The majority cannot prevent the first case: it never received the first attempt, so any
failed condition may be a retry, and it would have to wait for every replica before it answers one. Cells with a majority must keep serving in a partition. A client could report an unknown outcome for each
failure that follows an unknown attempt, but retries would then no longer resolve conditional writes after an ordinary failover.

**State.** It is a [limit of the promises](../limits-of-the-promises.md). Of seeds 1 to 100 of `TestDisastersAmongChanges`, only seed 70 fails. The failed retry lies in the lost interval, for which the manual states that every outcome is unknown. The checker permits the effect only if the write was retried, and its
failure and its effect are in the same interval (`TestRecoveryAppliesOnlyFailedRetryWithinItsInterval`). It does not see the retries of the Go client, whose failures must have no effect.

**Tests.** `TestRecoveryAppliesPutWhoseRetryFailedOnlyInLostInterval`, `TestRecoveryKeepsUncommittedPutWhoseRetrySucceeded`.
