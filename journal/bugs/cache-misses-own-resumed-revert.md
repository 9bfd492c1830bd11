# After a resumed revert, the cache of the same client returned the undone values

Found by independent testing of open leads at a6f3282a. A connection dropped with the outcomes, and the call resumed and succeeded.

**Cause.** The second stream reported the written key as unchanged, without a revision.

**Fix.** Each entry that is only read has `read_at`, which the client records as it does the revision of a write.

**Cost.** Bounded reads of the keys that a revert has left alone also wait for its revision. A node of 0.4 does not send the field.

**Test.** `TestResumedRevertCoversKeyThatItOnlyReads`.
