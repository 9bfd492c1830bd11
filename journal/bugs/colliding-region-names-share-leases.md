# Two region names with one hash shared their leases

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** The IDs of `asia-south-3` and `eu-southeast-3` both started with `69e4`, so one region held the leases of both.

**Cause.** An ID has 15 bits for the hash of its region, and nothing checked for collisions.

**Fix.** Each node derives the numbers from its directory. A hash stays with the region that its rule names, or else with the one that joined first;
the other takes the next free number. Refusing the name would not have helped an existing cluster.

**Cost.** None. Leases that the second region granted earlier stay where they are until they end.

**Test.** `TestRegionsWithOneHashGetDistinctLeaseNumbers`.
