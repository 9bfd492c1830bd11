# After a recovery of the root, a reused pin name read its earlier snapshot

**Found by.** Independent testing of recovery at a6f3282a.

**Symptom.** A pin was deleted and created again while the source was cut off. After the recovery, a read through it returned the first snapshot.

**Cause.** That of [the dropped pin](root-recovery-drops-pin-that-survivor-knows.md).

**Fix.** The repeated change first deletes the earlier pin or schedule. If the new pin cannot be created again, the name stays absent.

**Cost.** None beyond that fix.

**Test.** `TestRecoveryOfRootRepeatsAcknowledgedPinChanges`.
