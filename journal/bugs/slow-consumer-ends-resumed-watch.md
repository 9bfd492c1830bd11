# A slow consumer ended its watch

**Found by.** Independent testing of watches at 7bd288b.

**Symptom.** Half of the resumed watches whose loop body took 11 s for the first update ended with `ErrRefused`.

**Cause.** The stall timer and the timeout kept running in the caller's code, and only an update that advanced the token restarted them.

**Fix.** Both are extended by the time in the caller's code.

**Cost.** A slow consumer learns later that its cells are unreachable.

**Test.** `TestTimeInCallerDoesNotEndWatch`.
