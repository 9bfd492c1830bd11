# Errors of batches, streams and the Go client had messages of 16 KiB

**Found by.** Independent testing of the clients at a6f3282a.

**Symptom.** The deletion of an absent key of 4,096 control characters had a message of 16,405 bytes.

**Cause.** Only the status of a unary call was abbreviated.

**Fix.** Results are abbreviated where they leave the node, and in the Go client. Cells store the same messages as before.

**Cost.** None.

**Test.** `TestBatchAbbreviatesErrorMessages`, `TestStreamAbbreviatesErrorMessages`, `TestErrorForLongKeyIsAbbreviated`.
