# A lease from before a recovery needed the regions of its keys after each failover

**Found by** independent testing of leases after recoveries at 72f5719.

**Symptom.** Long after a recovery, the leader of a lease changed while the region of its key was cut off. No renewal was confirmed.

**Cause.** Only the memory of one node held that the [cells of the keys know of the recovery](old-epoch-deletes-keys-of-live-lease.md). The replicated `settledThrough` could not replace that,
because a barrier also ends by a timeout.

**Fix.** A barrier that has reached every cell settles one revision beyond the lost interval, and renewals then need no other cell. That needs no new format: every release applies the higher
value, and the next interval ends above the revision of the settlement. After a timeout, a cell with leases repeats the round every 10 s until it succeeds.

**Cost.** While any cell is unavailable since the recovery, those rounds write to all cells, and a new leader still needs the cells of the keys once. A cell that an earlier release has settled runs
its barrier once more.

**Test.** `TestRenewalAfterAnnouncedRecoveryNeedsNoOtherRegion`.
