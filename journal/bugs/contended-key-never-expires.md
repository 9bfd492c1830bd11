# A key with a TTL never expired while transactions across groups queued for it

**Found by** independent testing of transactions at a6f3282a.

**Symptom.** The key still existed 20 s after its deadline.

**Cause.** An expiry skips locked keys, and the key was never unlocked between two entries.

**Fix.** The leader [reserves](shared-locks-starve-writes.md) each locked key that is due, until it has expired.

**Cost.** Transactions on that key wait up to a tick of 50 ms for the expiry.

**Test.** `TestTwoPhaseLocksPostponeNoExpiry`.
