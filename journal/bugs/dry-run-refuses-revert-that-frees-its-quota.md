# A dry run refused a revert that frees its own quota

Found by independent testing of the [fix for dry runs](dry-run-reports-writes-of-refused-revert.md), which introduced it. The dry run exited 5, and the revert 0.

**Cause.** The full prefixes were determined once, without the deletions that the dry run had reported.

**Fix.** It keeps the excess of each prefix, and subtracts the keys and values that its writes would free, in key order.

**Cost.** None. It remains an estimate: a real revert learns of freed space only with the next measurement.

**Test.** `TestDryRunCountsWhatItsDeletionsFree`.
