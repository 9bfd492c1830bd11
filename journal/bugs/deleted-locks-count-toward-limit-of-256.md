# Released locks counted toward the limit of 256

**Found by** independent testing of locks at 8663d7a.

**Symptom.** A lease acquired, used and deleted one lock after another. The token of the 257th was refused.

**Cause.** A cell kept each verified key until its lease ended, because the next holder must fence writes that are in flight, and refused further ones.

**Fix.** Verified keys have no limit. Once at least 256 of them are released, a later verification [revokes their tokens](failed-overwrite-invalidates-token-of-other-lock.md) in the background, and the cell discards them.

**Cost.** One round to all cells of the lease for every 256 released locks.

**Test.** `TestLeaseVerifiesUnlimitedReleasedLocks`.
