# `cut wait` reported expiry for the oldest retained cut

**Found by** a review of the look-ups of cuts.

**Symptom.** If the first cut with a write was the oldest retained one, `cut wait` exited 7 although that cut was readable.

**Cause.** Without its predecessor, the root could not tell whether an earlier cut had the write too.

**Fix.** The cut log also keeps the predecessor of the oldest retained cut.

**Cost.** At most one more file of the cut log, and one read of it. A replica that an earlier release has collected lacks it until the floor rises.

**Tests.** `TestOldestRetainedCutIsFoundByItsWrites`.
