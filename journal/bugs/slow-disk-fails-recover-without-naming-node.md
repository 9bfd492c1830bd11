# A slow disk on an unrelated node fails `recover`

**Found by.** Independent testing of recoveries at 7267161.

**Symptom.** With writes of 1.2 s on a node without a replica of the lost cell, `recover` failed after 20 s in 2 of 5 runs, and named no node. A repetition succeeded. 7437957 does not need that node.

**Cause.** Every survivor must store the pending recovery within 2 s, and each repetition of the command waited for a new write. The timeout of the last attempt replaced the refusal that names the node.

**Fix.** A node answers at once if an earlier command has made the same pending recovery durable, so the repetition that the client sends succeeds. A change whose outcome is unknown also reports
the refusal of its previous attempt.

**Cost.** None.

**Tests.** `TestRepeatedRecoverySucceedsBesideSlowDisk` and `TestInterruptedChangeReportsEarlierRefusal`.
