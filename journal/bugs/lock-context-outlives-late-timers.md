# The context of a lock was live 3 s after its lease had ended

**Found by.** `make test-promises-plain` at c33fcfe2, in one of eight runs on four overloaded cores.

**Symptom.** `lease_end`: `GetContext().Err()` was nil 5.2 s after the acquisition of a lock with a TTL of 2 s, which no renewal had extended.

**Cause.** Only goroutines that wait on timers ended the context. Two unrelated sleeps of that holder, of at most 0.4 and 3 s, both ended at that instant, while the rest of the process had
kept running. So some timers of the process were late, and by inference those of the session too. Why they were late is not known.

**Fix.** `GetContext` of a session or a lock compares the clocks itself. A context from an earlier call still ends only with the timer or the next such call.

**Cost.** Each call reads the clocks.

**Test.** `client.TestGetContextEndsSessionWithoutItsTimer`. The run itself does not replay.
