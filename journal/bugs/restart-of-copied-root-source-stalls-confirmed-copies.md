# One restart of its source stops the recovery of a root on confirmed copies (open)

**Found by** independent testing of confirmed copies at 5377a333.

**Symptom.** The source restarted after the other replicas were fenced, and before it started the epoch. Nothing was served until all nodes had restarted. No key was lost.

**Cause, from the code.** The restarted source forgets the announced epoch while the others stay fenced, so the automatic command sees a majority, and plans nothing.

**Fix.** None was attempted.

**Test.** `TestKnownBugRestartOfCopiedRootSourceStallsRecovery`.
