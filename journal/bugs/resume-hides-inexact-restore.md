# `--resume` hid that a restore was inexact

**Found by.** Independent testing of restores at a6f3282a.

**Symptom.** A restore that lacked the voters of a rule was interrupted after it had opened the cluster. It exited 6 without naming them, and `--resume` exited 0.

**Cause.** The differences were reported only after a success, and the cluster did not know of them.

**Fix.** Every error names the differences so far. From `FeatureLevelCorrectedApply` on, the last step records that there are any, and `--resume` then exits 1. A resumed attempt also reports the leases that an earlier one has altered.

**Cost.** One field in the root change and in the directory.

**Tests.** `tests.TestRestoredClusterHasVotersOfSource`.
