# A recovery of the root gave a recreated pin its former TTL

**Found by** independent testing of recoveries at c5dc526.

**Symptom.** A pin with a TTL was deleted and created again without one, while one root voter was down. After a recovery from that voter, the pin had its former expiry, and the cells collected its snapshot.

**Cause.** The source had a pin with the name and the positions that the survivors [held](root-recovery-deletes-pinned-history.md), and took it for the same one. A retention has no expiries.

**Fix.** The source removes the expiry of each pin that a survivor holds by a newer retention than its own state. It does so by copying the pin, with changes that every release applies. Removing only the expiries
that have passed was rejected, because a longer first TTL would lose the snapshot later.

**Cost.** After a recovery from a source that was behind, pins that are older than the window stay until they are deleted, even if they were never recreated. They also lose their creator.

**Limits.** Temporary and scheduled pins keep their expiry, and so does a pin that cannot be copied, such as one in a lost interval. A pin within the window is still unknown to the survivors, so its name
returns to the earlier snapshot and TTL.

**Test.** `state.TestRecoveryRemovesExpiryOfPinThatMayHaveBeenRecreated`. The script that found it passes.
