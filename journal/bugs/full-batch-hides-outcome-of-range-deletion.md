# A full batch hid the outcome of a range deletion

**Found by.** Independent testing at a6f3282a.

**Symptom.** After gets had filled the response, a successful `DELETE_RANGE` with a long `next_key` was `OUTCOME_UNKNOWN`. So was an empty list page.

**Cause.** Only 256 bytes were reserved for each result, and the code of the replacement ignored the type of the operation.

**Fix.** The result of such a write displaces reads, which become `OVERLOADED`, as does a list that does not fit. A reservation for each deletion would have
refused batches that fit. If the results of writes alone exceed 4 MiB, which takes over 700 keys of 4 KiB, the remaining ones are still unknown until they are
retried.

**Cost.** None.

**Test.** `TestFullBatchReportsOutcomeOfRangeDeletion`.
