# The last step of a restore outlasted short leases

**Found by.** Independent testing of restores with a slow disk at a6f3282a.

**Symptom.** With one stalled disk, leases of 3 s ended with their keys just after the cluster had opened.

**Cause.** An open cluster refuses the renewals of the restore attempt, and the restore used its plain client only after the response to its last step, which waited 3 s for the slow node.

**Fix.** The renewer repeats such a refused renewal through the plain client.

**Cost.** None.

**Tests.** `TestRenewalsContinueBeforeRestoreLearnsOfItsEnd`.
