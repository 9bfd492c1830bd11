# A mirror that restarted while its voters were down refused reads with a minimum revision

**Found by.** Independent testing of recovery at a6f3282a.

**Symptom.** `--as-of R` returned the value, and `--min-revision R` exited 5.

**Cause.** The queue of reads existed only for an admitted replica, and admission needs the voters. It was also checked only once, so a queue outlasted a fence.

**Fix.** Each read checks its replica: a bounded one by the rule of snapshot reads, and any other for admission.

**Cost.** One atomic load for each read.

**Test.** `TestRestartedMirrorServesMinimumRevisionWithoutVoters`.
