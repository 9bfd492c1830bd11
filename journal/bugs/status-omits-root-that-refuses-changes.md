# The status did not show that the root refused changes

**Found by.** Independent review of disaster recovery at ae64f4ee.

**Symptom and cause.** A root that [cannot exclude a recovery](../../docs/recovery.md#changes-that-the-root-refuses) refused each change of settings, but only that refusal named the reason and the remedy.

**Fix.** The leader of the root reports the same text as a warning of the kind `unconfirmed_root`.

**Test.** `TestStatusWarnsWhileRootRefusesChanges`.
