# Refused operations paid for the large results of their response

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** A stream with a limit of 100 got 11,320 KiB in 30 s instead of 3,100.

**Cause.** A response cost its size minus one unit for each result, including refusals, which had paid nothing.

**Fix.** Each result costs its own size beyond one unit, on streams and in `Store.Batch`.

**Cost.** None.

**Test.** `TestRefusalsDoNotPayForLargeResult`.
