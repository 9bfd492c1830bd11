# A split after a failed takeover left two valid fences

**Found by** independent testing of locks at dbf8d07.

**Symptom.** A takeover fenced the holder of two keys and failed. A split separated the keys, and another lease acquired one. Both tokens were valid.

**Cause.** Both cells inherited `isFenced`. One passed its key on without fencing the holder again, and the other then confirmed that holder.

**Fix.** A split clears `isFenced` in a holder whose keys it separates. Only the unreleased feature level has holders with several keys.

**Cost.** The next takeover fences the holder once more.

**Test.** `TestTokenIsValidWhileHeldAndInvalidOnceLost`.
