# An import stored a row of totals labelled `total`

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** `import --check` accepted the last rows `total` and `Total` with a trailing space.

**Cause.** The labels were compared exactly.

**Fix.** The comparison ignores case, padding and a final colon.

**Cost.** Outside an export, such keys need JSON Lines.

**Tests.** `bulk.TestAmbiguousRowIsRejected`.
