# A revoked lease was a valid fence after the recovery of a split

**Found by** independent testing of the open leads at d9c6eaa.

**Symptom.** A former holder wrote after its successor.

**Cause.** That of [recovery-after-split-invents-a-value](recovery-after-split-invents-a-value.md): the grant was replayed above the lost interval, so
its end did not count as possibly lost.

**Fix.** The same.

**Cost.** None beyond that.

**Tests.** `TestRecoveryKeepsLogOfUnsavedChild` requires that the writes of the child keep their revisions.
