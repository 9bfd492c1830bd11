# Lists omitted the reserved keys of an earlier release

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** Once a lease sorted before a key that 33a7810 had stored under `~cutline/leases/`, lists, transactions and range deletes skipped that
key. Feeds omitted it if it had the length of a lease's key.

**Cause.** At the first lease, `scanRows` sought past the whole prefix.

**Fix.** A cell finds such keys once, and yields them before it seeks. Commands do so only from `FeatureLevelStrictApply` on, so released logs replay
unchanged. Feeds omit only keys that end in 16 lowercase hexadecimal digits; the tombstone of such a key cannot be distinguished from that of a lease.
The keys can be read and deleted, but the prefix stays closed to puts.

**Cost.** One pass over a cell's leases after each start.

**Tests.** `cell.TestRangesIncludeReservedKeysOfEarlierRelease`.
