# Copies that were taken during a recovery started its epoch a second time

**Found by** independent testing of copies at f5ada475.

**Symptom.** The copies had the recovery of a cell, but not the start of its epoch. The originals started it, and acknowledged a write. After a restore with `CONFIRM_COPY`,
that write was in no lost interval: a read as of it returned the earlier value, and `cut wait` succeeded.

**Cause.** A copy trusted each recovery that named it as the source, although the original may have carried that out.

**Fix.** An unconfirmed copy starts an epoch only if its process has stored the pending recovery, or has reserved the epoch of the root. Otherwise it counts as a copied majority, and gets a further epoch.

**Cost.** A copied source that restarts between the decision and the start needs another recovery. With `CONFIRM_COPY` that is automatic.

**Test.** `TestCopiesTakenDuringRecoveryGetLostInterval`.
