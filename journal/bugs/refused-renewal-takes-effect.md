# A renewal that was reported as refused had taken effect

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** `lease keep-alive --once` exited 5 when its only node was killed after the proposal, and the deadline had moved.

**Cause.** The client sent renewals through its path for reads, which reports a lost response as a refusal.

**Fix.** After a lost response or an unknown outcome, a renewal ends only with success, `ErrNotFound` or `ErrOutcomeUnknown`.

**Cost.** None.

**Test.** `TestRenewalWithUncertainAttemptIsNotRefused`.
