# A replica copy never ended while its cell outgrew it

**Found by** the audit of the project's history at 7bd288b.

**Symptom.** A replica that received its copy more slowly than the history grew installed nothing, or repeated the whole copy.

**Fix.** A further round begins only if it is smaller than the last, and the next copy [builds on the installed one](../missed-history.md). Each copy therefore ends, and keeps its progress.

**What remains.** A replica whose link or disk is slower than the writes of its cell stays behind until they slow down, because it needs every retained version. Slowing the writes to its rate
was rejected: one slow disk or link would limit the whole cell, including the renewals of its leases, which is a fault that the cell otherwise tolerates.

**Tests.** `TestCopiesEndWhileCellOutgrowsLink` and `TestMoveEndsWhileCellOutgrowsItsBandwidth`.
