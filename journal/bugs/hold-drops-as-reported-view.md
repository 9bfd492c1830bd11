# `Hold.Snapshot` had the default view of a cut that was held as reported

**Found by** independent testing of feeds at ae64f4ee. Release 0.4 has it too.

**Symptom.** A get at the snapshot of a hold did not find a key that the requested snapshot had.

**Cause.** The hold took the snapshot of its pin, which stores no view.

**Fix.** It keeps the view of the request.

**Cost.** None.

**Test.** `tests.TestHoldKeepsViewOfItsCut`.
