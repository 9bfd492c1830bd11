# A recovery applies a put whose retry failed its condition

**Found by** `TestDisastersAmongChanges`, seed 70 of 70, at 5df3612.

**Symptom.** A conditional put was answered without an effect. After a recovery, its key had that value, at a revision within the reported lost interval.
The checker reports `refusal`, `linearizable` and `cut_read`.

**Cause.** The first attempt stays uncommitted in the log of a leader that is cut off. The retry reaches the next leader, and fails its condition. That majority is then
lost, and the former leader, as the source, applies its whole log. The test shows this sequence; for seed 70 it is inferred from the log and the history.

**State.** Open; no fix was tried. The source cannot tell such an entry from an acknowledged one, and [dropping its uncommitted entries](../recovery-epochs.md) loses
acknowledged writes. The failed retry lies in the lost interval, so the guarantee could instead call its outcome unknown. `buildSurvivingHistory` still counts it as
without effect, so other seeds of the disaster tests can show this bug.

**Test.** `TestKnownBugRecoveryAppliesPutWhoseRetryFailedItsCondition`.
