# The takeover of another lock invalidated a verified token from before the upgrade

**Found by** independent testing of locks at dbf8d07.

**Symptom.** A second lock from before the upgrade was verified and updated. Its token was refused once another lease took a third lock of its lease.

**Cause.** The cell tracked the key without its revision, so only an unchanged row could verify the token again.

**Fix.** The first verification records the keys in `acquisitionTable`. That record may lack keys of the transaction, so it counts only while the lease has lost no tracked lock.

**Test.** `TestTakeoverOfOtherLockKeepsUpdatedLockFromBeforeUpgradeValid`.
