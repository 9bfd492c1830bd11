# The limit of 10,000 rows applied to each group of a transaction

**Found by** independent testing of transactions at a6f3282a.

**Symptom.** One transaction deleted 27,000 rows in three groups.

**Cause.** A vote did not carry its count of rows.

**Fix.** It does, and the home adds the counts of the branch that runs. It needs `FeatureLevelCorrectedApply`.

**Cost.** A transaction that exceeded the documented limit is now invalid.

**Test.** `TestRowLimitCoversAllParts`, which also applies commands without the flag.
