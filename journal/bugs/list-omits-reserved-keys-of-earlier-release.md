# Lists omitted the reserved keys of an earlier release

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** Once a lease sorted before a key that 33a7810 had stored under `~cutline/leases/`, lists, transactions and range deletes skipped that
key. Feeds omitted it if it had the length of a lease's key.

**Cause.** At the first lease, `scanRows` sought past the whole prefix.

**Fix.** A cell indexes such keys, and yields them before it seeks. Commands do so only from `FeatureLevelStrictApply` on, so released logs replay unchanged. At 7437957
the first list built that index under a shared lock, where two lists could race; each write now maintains it.

From `FeatureLevelCheckedState` on, only the prefix with 16 lowercase hexadecimal digits is reserved, so all other keys can be overwritten and restored. Feeds recognize a lease
by its record. The tombstone of a row with that form has a source revision, which that of a lease lacks.

At a30d092 a key with exactly that form could still not be overwritten or restored, because validation refused it by its form. From `FeatureLevelExtendedState` on, the cell decides by
what the key holds: a write may replace a row, a restored row may create one, and nothing replaces a lease. A grant of that ID already failed while the row existed. Below that level the
receiving node refuses the key. A restore writes each such row alone, and omits it if it is refused. An import still rejects the key, because its check cannot tell whether a row is there.

**Remaining limit.** If an earlier release deleted such a key, its tombstone equals that of a lease, and feeds omit it.

**Cost.** One comparison of a prefix for each write, and one search for it in each batch and transaction.

**Tests.** `cell.TestRangesIncludeReservedKeysOfEarlierRelease`, `cell.TestTombstoneOfRowDiffersFromThatOfLease`, `feed.TestFeedHasKeyOfEarlierReleaseWithFormOfLease`,
`TestKeyWithLeasePrefixIsWritableAfterUpgrade`, `cell.TestReservedKeyOfEarlierReleaseIsWritable`, `TestReservedKeyIsRestoredOnlyAfterUpgrade`,
`tests.TestRestoreStoresReservedKeysThatNoLeaseHas`.
