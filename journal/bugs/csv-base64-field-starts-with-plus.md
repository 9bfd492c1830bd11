# A base64 field of a CSV export can start like a formula (open)

**Found by** independent testing of exports at 7bd288b.

**Symptom.** One binary value in 64 starts with `+`.

**Cause.** The export uses the standard base64 alphabet.

**Fix.** Not attempted yet.

**Cost.** None.

**Tests.** `tests/knownbugs/testdata/csv-base64-field-starts-with-plus`.
