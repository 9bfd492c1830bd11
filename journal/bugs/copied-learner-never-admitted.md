# A copied directory of a joining node was never admitted

**Symptom.** A node had joined in place of a lost one, and its data directory was moved before its learners were promoted.
Its groups permanently kept two live voters of three.

**Cause.** A copy needs the answer of every voter. One of them was the lost node, which is removed only after the learner has
been admitted and has caught up.

**Fix.** Admission does not wait for the voter that this node replaces. The two are never voters in the same membership, so
that voter cannot be the only witness of a vote or an acknowledgement. A majority is still required.

**Test.** `TestCopiedDirectoryOfJoiningNodeIsAdmitted`.

**Remaining limit.** A copy still waits for the lost disk of *another* node, which may have been its only witness. In a group of
three, one lost disk together with one copied directory exceeds the fault model, and the group stays unavailable.
