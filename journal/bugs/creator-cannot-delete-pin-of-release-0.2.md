# A tenant cannot delete its pins of release 0.1 or 0.2 (open)

**Found by.** Independent testing of upgrades at a6f3282a.

**Symptom.** After the upgrade, the deletion is denied as that of a wider administrator's pin.

**Cause.** Those releases stored no creator.

**Fix.** None is possible: the stored pin of a tenant equals that of an administrator of all keys, and those releases had no audit log. Permitting the deletion
would let tenants delete an administrator's pins, which loses history. An administrator of all keys can delete them.

**Test.** `TestKnownBugCreatorCannotDeletePinOfRelease02`.
