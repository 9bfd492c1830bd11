# A recovery left keys without a lease, and made an old fence valid again

**Symptom.** At 8bd61fe, a region of mirrors was cut off for 3 s before the region of the voters was destroyed and recovered. In both runs, keys
remained after their lease had ended. One was a lock, which nobody could acquire or revoke. A simulation then also showed an accepted
write of a former holder.

**Cause.** The protocol of leases assumes that both the cell of the lease and those of its keys keep what they have committed. A lost interval can hold the deletion
of a key, a grant, the record of a key in its lease, or the end of a lease. No test had combined leases with recoveries.

**Fix.** After any recovery, each leader attaches its older keys to their leases again, and expires those whose lease is absent. It repeats that after
70 s, for puts that were in progress. A lease that is older than a recovery of its cell is refused as a fence. The three tests of `recovered_leases_test.go` fail without that.

A repair by the `recover` command would have missed the late puts, and would not have resumed after an interruption. Ending all leases of a recovered cell would have
deleted the keys of healthy holders.

**Remaining limit.** A fenced write that has passed its check before the loss can still be applied until its deadline. Excluding it needs a round to every cell for
each absent lease, since the record of its cells is lost. docs/recovery.md states the limit.
