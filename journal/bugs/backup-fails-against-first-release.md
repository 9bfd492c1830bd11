# The upgrade runbook did not say which command takes the backup

**Found by.** A run of the current `backup` against nodes of 33a7810.

**Symptom.** It exited 1 with `unknown method GetSettings`, at the first step of the runbook.

**Cause.** 33a7810 lacks the calls that return the settings.

**Fix.** The runbook names the command of the running release. Making the current command work would not help: the backup is the way back, and on real processes the `restore` of 33a7810 refused format 2,
while its nodes refused the rows of the current `restore`.

**Test.** `tests.TestFixturesOpen` restores the backup of 33a7810 with the current command.
