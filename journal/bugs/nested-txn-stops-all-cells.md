# One Txn of nested puts stopped all cells of its nodes

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** 27,000 nested puts took 20 to 31 s in the apply of each replica.

**Cause.** `mayChangeKeyTwice` compared all pairs of operations, and nothing bounded their number. Each delete also visited all earlier deletions of its range, and each range stored a key in the result.

**Fix.** The search sorts the puts, and deletes visit only existing keys, both with the same results. The node refuses more than 10,000 operations. From `FeatureLevelCorrectedApply` on, a remainder that has visited no key keeps the start of its request.

**Cost.** etcd accepts larger nested transactions.

**Test.** `etcdapi.TestNestedOperationsHaveCommonLimit`, `cell.TestNamespaceResultOfManyRangesRepeatsNoStoredKey`, `namespace.TestMayChangeKeyTwiceMatchesComparisonOfAllPairs`.
