# A slow `restore --resume` expired the history since another had finished

**Found by** independent testing of restores at 652bb30. A regression of the [rule for resumed restores](repeated-resume-expires-history-after-rows-change.md).

**Symptom.** Two resumed restores overlapped. The second finished, a client wrote a key, and the first then expired the revision of that write.

**Cause.** It decided on the expiry before its rules, which took 5 s, and expired after them.

**Fix.** It repeats that decision after the rules.

**Cost.** One more root entry and confirmation in a resumed restore that expires times.

**What remains.** A restore that is paused between its last query and the expiry, for the whole of another restore, still expires that history. Only a condition in the root's entry would prevent it,
which needs a feature level.

**Test.** `bulk.TestResumedRestoreKeepsExpiryOfConcurrentAttempt`.
