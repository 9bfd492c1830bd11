# A write with two fencing tokens was fenced only by the last

**Found by** independent testing of locks at ae64f4ee. Release 0.4 has it too.

**Symptom.** A former holder of one lock passed its token and that of a lock that it still held, and overwrote the value of its successor.

**Cause.** A request has one token. The second `WithFence` replaced the first, and a node took the last value of a repeated header.

**Fix.** Both refuse different tokens as invalid. `AfterRevision`, which had the same form, keeps the highest.

**Cost.** A program that passes two tokens gets an error.

**Test.** `tests.TestWriteWithTwoTokensIsInvalid`.
