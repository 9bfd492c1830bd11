# `Submit` from a callback overflowed the stack

**Found by.** Independent testing of the clients at 7bd288b.

**Symptom.** `Close` during a closed loop of 3,000,000 operations ended the caller's process.

**Cause.** An operation that fails at once runs its callback inside `Submit`, so the calls nested once per remaining operation.

**Fix.** Beyond 1,024 such callbacks in progress, the next runs on a new stack. That covers refused, shed and invalid operations.

**Cost.** Two atomic additions per immediate failure.

**Test.** `TestSubmitFromCallbackHasBoundedStack`.
