# The retry of a committed transaction across groups was invalid if its rows had grown

**Found by** independent testing of clients at a6f3282a.

**Symptom.** A retry failed with the size of its new votes, instead of returning the first response.

**Cause.** The coordinator ended the call on any final error of an attempt, without asking the home.

**Fix.** Before a final failure other than `OVERLOADED`, it sends the home a Decide with a stale vote, which returns the stored response or aborts. That needs no new message. If the home does not answer, an `INVALID` becomes `UNAVAILABLE`.

**Cost.** Such a failure takes one more commit in the home.

**Test.** `TestTwoPhaseRetryReturnsResponseAlthoughItsRowsHaveGrown`.
