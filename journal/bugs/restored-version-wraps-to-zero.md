# A restored version wrapped to 0

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** After a row of version 2^64-1 and a put, the key compared as absent. Conditions compare versions as int64, so those from 2^63 would
compare as negative.

**Cause.** Any version was accepted.

**Fix.** Versions above 2^62 are refused before they are proposed. A restore lowers such a version, and exits 1. Apply is unchanged.

**Cost.** One more pass over each restored batch.

**Tests.** `tests.TestRestoredVersionCannotOverflow`.
