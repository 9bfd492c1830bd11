# After a recovery, the keys of an unavailable lease kept those of revoked leases alive

**Found by** independent testing of recoveries at a6f3282a.

**Symptom.** A key whose deletion was lost was still readable after 90 s, because 300 earlier keys had a lease in a lost cell.

**Cause.** The repair advanced only after a complete batch.

**Fix.** A failed batch goes to the end of a queue of ranges. After a batch without any answer, the pass also defers the remaining keys of that cell of leases. Only failed ranges are repeated.

**Cost.** Each unavailable cell of leases delays the later keys by one or two timeouts of 2 s.

**Test.** `TestFailedRepairDelaysNoOtherLease`.
