# A recreated first key verified the token of a lost lock

**Found by** independent testing of locks at dbf8d07.

**Symptom.** A lease deleted its first lock, and put that key again without a condition in the acquisition of another. After a takeover of that other lock, both holders had valid fences.

**Cause.** `isLockOfToken` accepted any revision at which the first key was created again, and so skipped the record of the acquisition.

**Fix.** That rule applies only to a row whose lease check precedes the tracking of its lease. Only their records verify later acquisitions.

**Rejected by reasoning.** The revision of the token cannot be compared with the tracking revision, which is from another cell.

**Cost.** A lock that was recreated before the upgrade is refused if it is updated after the upgrade and before its first fenced write.

**Tests.** `TestTokenIsValidWhileHeldAndInvalidOnceLost` and `TestRecreatedLockFromBeforeUpgradeStaysValidAfterUpdate`.
