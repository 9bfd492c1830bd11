# A replica copy never ends while its cell outgrows it (open)

**Found by** the audit of the project's history at 7bd288b.

**Symptom.** A replica that receives its copy more slowly than the history grows never catches up. The cell keeps serving from its other replicas, and the copy ends once the writes slow down.

**Why it is open.** The receiver needs every retained version, so only slowing the writes to its rate ends the copy. One slow disk or link would then limit the whole cell, including the
renewals of its leases, which is a fault that the cell otherwise tolerates. No such throttle was built.

**Test.** `TestKnownBugCopyNeverEndsWhileCellOutgrowsIt`.
