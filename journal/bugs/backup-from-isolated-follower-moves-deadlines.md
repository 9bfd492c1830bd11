# A backup from an isolated follower lengthened every TTL

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** A follower that had been cut off for 16 s added that time to each deadline, so the restore revived an expired key.

**Cause.** Each replica took the age of its last entry for a continuing outage of its cell.

**Fix.** From `FeatureLevelCorrectedApply` on, a following voter with such an age refuses a page that has a deadline, and its gateway tries the others. A scan can permit the estimate once all have failed, as `backup --allow-incomplete` does, and the read of a lease, whose TTL bounds it. A mirror still estimates, as documented, because it is the source of a backup after the loss of a region.

**Cost.** Without that flag, a backup of rows with a TTL needs a leader, a current voter or a mirror of their cell.

**Tests.** `TestIsolatedFollowerMovesDeadlinesOnlyOnRequest`.
