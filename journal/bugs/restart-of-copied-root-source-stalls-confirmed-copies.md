# One restart of its source stops the recovery of a root on confirmed copies

**Found by** independent testing of confirmed copies at 5377a333.

**Symptom.** The source restarted after the other replicas were fenced, and before it started the epoch. Nothing was served until all nodes had restarted. No key was lost.

**Cause.** The restarted source forgets the announced epoch while the others stay fenced. A fenced replica did not count as a copy, so the automatic command saw no majority of copies, and planned nothing.

**Fix.** It counts as one if no replica has started the epoch that fenced it, or can still start it. The command then plans the next epoch.

**Test.** `TestCopiesAreRecoveredAfterRootSourceRestartsBeforeItsEpoch`.
