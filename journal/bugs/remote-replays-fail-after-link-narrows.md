# Remote replays fail when their link narrows (open)

**Found by** independent testing of feeds at 652bb30. c5dc526 has it too.

**Symptom.** After a link had fallen from 1 Gbit/s to 10 Mbit/s, 11 of 12 replaying watches ended with "has made no progress". So did replays on idle nodes over a narrow link, in the simulation.

**Cause.** The window of remote pages only enlarges throttled pages. At a high rate of background work, each page has up to 1 MiB, and the queued pages exceed their timeout.

**Failed attempt.** 28f0416 limited each page to its share of the window. On real processes no watch failed in two runs, against 10 failures in a simultaneous run without it. It was undone, because independent
testing found two regressions that need no fault:

- A replay of two or more remote regions stayed near 1.3 MB/s, because no single source reached the 384 KiB from which its window grows. At 2.5 MB/s of writes, the watch fell behind until it expired.
- An upgraded source limited a reader of c5dc526 in the same way.

A variant that applies the 384 KiB to the pending pages of all sources together caught up in 3 of 4 runs. It was not kept.

**Test.** `TestKnownBugConcurrentRemoteReplaysTimeOutOnNarrowLink`, which has the same cause on a link that is narrow from the start.
