# A recovery during a large etcd deletion expired renewed leases

**Found by.** Independent testing of etcd namespaces at 77f63644.

**Symptom.** A namespace was recovered during a deletion of 800,000 keys. A lease with a TTL of 5 s expired and lost its key, although its holder sent a renewal every 0.3 s.

**Cause.** Since [the steps hold an intent](cuts-hold-half-of-etcd-transaction.md), a recovered namespace refused all requests until the last step. The steps are commits, so they are no outage, and deadlines ran.

**Fix.** A discontinued namespace with an intent executes renewals. They change only the rows of leases, so it still reopens above the lost interval.

**Cost.** Until then, the header of a renewal has the last revision that the recovery has kept.

**Test.** `cell.TestLeaseIsRenewedDuringStepsAfterRecovery`.
