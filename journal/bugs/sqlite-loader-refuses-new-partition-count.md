# The SQLite loader refused the documented change of the partition count

Found by independent testing of the user guides at a6f3282a. After two loaders had ended at one cut, a loader of three partitions exited 1.

**Cause.** It rejected every stored partition of another count.

**Fix.** If all stored partitions are at `--from-cut`, one transaction replaces them by all of the new count.

**Cost.** None.

**Test.** `TestSQLiteExampleIsExactAcrossKills`.
