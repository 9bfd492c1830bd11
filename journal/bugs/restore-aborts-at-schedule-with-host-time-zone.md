# A restore aborted at a schedule with a zone file of the host

**Found by.** Independent testing of the history fixes. 7bd288b is not affected.

**Symptom.** A backup with the zone `posix/Europe/Berlin` restored no row.

**Cause.** The cluster now refuses such names, and the restore took the refusal as fatal.

**Fix.** The restore removes `posix/` and `right/`. It omits a schedule that the cluster still refuses as invalid, and exits 1.

**Cost and limits.** A schedule with a zone such as `localtime` must be created by hand.

**Tests.** `TestRestoreOfSchedulesWithHostTimeZones`.
