# A node that resumed from a suspend rejected past times as invalid

**Found by** the recorded check of the promises at c5dc526, three times in one run with suspends.

**Symptom.** A read as of a past time failed as `INVALID`, "in the future", which no client retries.

**Cause.** Cluster time runs on the monotonic clock, which a suspend stops. Until a peer answers, the node is behind by that long. The checks of `as_of`, `from_revision`, `after_revision` and `deadline` trusted it.

**Fix.** Such a time is `INVALID` only if it is also too far ahead of the wall clock of the node, and otherwise `UNAVAILABLE`.

**Cost.** A node whose wall clock is ahead refuses a time up to that clock instead of rejecting it, so a client retries it.

**Test.** `TestSuspendedNodeTakesNoPastTimeForInvalid`.
