# Elections never finished on slow disks

**Found by.** Independent testing of slow disks at 7437957.

**Symptom.** With syncs of 800 ms, a cell had no leader 60 s after the loss of the last one. No disk counted as stalled.

**Cause.** The delay between campaigns ended at 0.8 to 1.6 s. An election takes two to four syncs, since a candidate syncs its term before it asks for votes.

**Fix.** During an election, a replica does not campaign while it has a pending write, and then waits for twice as long as that write took. A replica with a fast
disk cannot measure the others, so the backoff also grows until it covers the slowest disk that does not count as stalled. With real processes, a put succeeds 9.5 s after the kill (one run).

**Cost.** After four or more failed terms in a row, the next campaign can wait up to 9.6 s instead of 1.6 s.

**Test.** `TestElectionFinishesOnSlowDisks`.
