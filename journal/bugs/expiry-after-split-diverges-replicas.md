# An expiry after a split made replicas diverge

**Found by.** Independent testing of the lease fixes at 6ef1ecb.

**Symptom.** After a slow commit and a split, one replica expired a key later than the others, and lost an acknowledged put of that key.

**Cause.** The scan for due records ended at the first one that was not due. With commit delays, that could be an earlier deadline which a split
had given away, and replicas purge those at different times.

**Fix.** The scan ends only at an undelayed deadline that is not due, and seeks past delayed ranges, for keys and for leases.

**Cost.** At most 64 more seeks in each index for an expiry.

**Test.** `TestDelayedRecordBlocksNoLaterExpiry` and `TestDelayedKeyOfChildChangesNoExpiryOfParent`. After a split, every simulation applies each entry to a
purged and an unpurged cell, and compares their versions. `TestLeaseStateDependsOnlyOnLog` compares a cell with one that restarts before each random command.
