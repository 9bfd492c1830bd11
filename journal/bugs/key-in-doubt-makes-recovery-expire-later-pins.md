# One key in doubt made a recovery expire the later pins of its cell

Found by independent testing of open leads at a6f3282a. While the home of one transaction was down, a recovery lost every snapshot since its Prepare, for all keys of the cell.

**Cause.** The lost entries may have resolved the intent, so its keys are uncertain from the Prepare on. The interval had one start for all keys.

**Fix.** The interval also records the revision of the source and the locked keys. `LostInterval.NarrowTo` gives the start for the keys of a request, in the cell and in the root.
The response of `Recover` reports both. `After` keeps its earlier meaning, so code that knows no keys errs towards an error. Derived sources get the same interval.

**Cost.** Up to 32 ranges for each interval. More keys in doubt are covered by wider ranges, whose other keys lose those snapshots too.

**Tests.** `TestOnlyKeysInDoubtLoseRevisionsOfSource`, `TestKeyInDoubtExpiresNoSnapshotOfOtherKeys`.
