# `Update` returned an error that stemmed from rows which never existed together

Found by independent testing of the clients at a6f3282a. Beside a concurrent swap, 300 of 4,636 calls failed as invalid.

**Cause.** Only an error of the function was validated against the reads, and no invalid call or transaction.

**Fix.** Every invalid run validates its reads first. If no transaction can hold them, each key is read again.

**Cost.** One more request for such a run.

**Test.** `TestUpdateRepeatsInvalidRunWhoseReadsHaveChanged`.
