# One unavailable cell made a backup omit readable leases

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** The backup lacked the TTLs and owners of the leases in the region's other cells.

**Cause.** After one failure, the backup requested no further lease of that region.

**Fix.** It requests every lease, with a timeout of 1 s after a failure in its region.

**Cost.** A backup takes 1 s more for each 256 unavailable leases.

**Tests.** `bulk.TestUnavailableLeaseCellHidesNoOtherLeaseOfItsRegion`.
