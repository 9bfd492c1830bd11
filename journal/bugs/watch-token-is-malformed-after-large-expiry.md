# A watch stayed incomplete after a large expiry

**Found by** independent testing of feeds at 7bd288b.

**Symptom.** If only lease records followed a part of a large revision, updates kept `incomplete`, and their tokens were malformed.

**Cause.** Only the delivery of a change ended the partial revision, and the last part had none.

**Fix.** A page that completes the revision without a change ends it.

**Cost.** None.

**Tests.** `TestRevisionEndsWithPartThatHasNoChange`.
