# A feed ended after its own process was paused

**Found by** independent testing of clients at d36e7cb.

**Symptom.** After a SIGSTOP of 15 s, 10 of 32 `cutline watch` and `cutline changes` processes exited as refused, on a healthy cluster.

**Cause.** The timer of an attempt fired before the buffered responses were read. The timeout had passed too, so no further attempt followed.

**Fix.** The timeout of a stream excludes the time by which the timer of its client was late. The same run ends no process.

**Tests.** `TestStreamResumesAfterPauseOfProcess`, `TestWatchResumesAfterPauseOfProcess`.
