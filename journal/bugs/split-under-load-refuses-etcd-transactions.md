# A split under load failed etcd transactions with "too many requests"

**Found by.** Independent testing of the revision slots at 8ef5a0f. A regression of the [slot queue](hot-late-cell-fails-etcd-writes.md).

**Symptom.** In a healthy cluster with 200 callers, 8 splits failed 34 calls.

**Cause.** Once the root had recorded the child, a refusal was final, but the backlog still summed the periods of the borrowed slot.

**Fix.** The backlog is the number of waiters times the period of the current slot, and that same slot decides whether the gateway retries the refusal. In the same run no call failed.

**What remains.** The child takes 122 transactions per second until it is recorded. The slowest call of that run took 1.1 s.

**Test.** `TestRecordingOfSplitRefusesNoEtcdTransaction`.
