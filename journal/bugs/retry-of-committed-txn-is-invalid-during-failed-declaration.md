# During a failing declaration of key groups, the retry of a committed transaction was settled as invalid

**Found by** independent testing of retries at a6f3282a.

**Symptom.** The retry got "the key group ... is not in effect" with a revision, although its first attempt had committed.

**Cause.** That refusal did not count as one of the key groups, so it kept its revision.

**Fix.** It counts as one. The node therefore [coordinates the retry](group-change-makes-cross-cell-txn-invalid.md), and the home returns the first response.

**Cost.** None.

**Test.** `TestRefusalOfDividedGroupIsKeyGroupError`.
