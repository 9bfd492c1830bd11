# A copy missed a write that was committed between two admission replies

**Found by** the model in `tests/quorummodel` ([counterexample 1](../quorum-model.md#counterexamples)), and reproduced in simulation with 3 of 3 seeds.

**Symptom.** A follower returned on an older copy, and its leader lost power soon afterwards. The two elected a log without an acknowledged put.

**Cause.** The copy took its vote floor from one reply of each voter. The other follower replied before it had the put. The leader then committed the put without its own sync,
with that follower and the acknowledgement that the copy had lost. It crashed, and replied without the put too.

**Fix.** Once every voter has replied, the copy queries all of them again (rule 6 of `multiraft/admission.go`). The rounds differ in `startID`, which release 0.5 returns unchanged.

**Cost.** One more tick of 50 ms, or one round trip if that is longer, for a replica on a copy. A replica on an intact disk has one round, as before.

**Tests.** `TestRestoredDiskKeepsWriteCommittedBetweenReplies`, the script `admission/second_round`, and `TestAdmissionMutations`.
