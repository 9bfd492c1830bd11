# A recovery loses the acknowledged writes that no survivor has

This is a [limit of the promises](../limits-of-the-promises.md).

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** `recover` continues a cell without writes that its lost majority had acknowledged. It reports their interval.

**Cause.** Those writes were on no surviving disk.

**Why no fix is possible.** Voter C is cut off, and the disks of A and B are then destroyed. In one execution A and B have acknowledged a write meanwhile, and in the other they have not. All survivors have the
same disks and messages in both, so no recovery returns the write. A and B could only avoid the first execution by waiting for C or for another region, but cells with a majority must keep accepting writes
in a partition. The promise of durability covers the loss of a minority, and `recover` changes nothing without `--accept-data-loss`.

**Test.** `TestRecoveryLosesOnlyWritesOfReportedInterval`. A majority that still runs is covered in [returning-regions-vouch-for-each-other](returning-regions-vouch-for-each-other.md#what-remains-and-why).
