# Remote replays failed when their link narrowed

**Found by** independent testing of feeds at 652bb30. c5dc526 has it too.

**Symptom.** After a link had fallen from 1 Gbit/s to 10 Mbit/s, 11 of 12 replaying watches ended with "has made no progress". So did replays on idle nodes over a narrow link, in the simulation.

**Cause.** The window of remote pages only enlarged throttled pages. At a high rate of background work, each page had up to 1 MiB, and the queued pages exceeded their timeout.

**Fix.** The share of the window also limits a page, down to 16 KiB. On real processes no watch failed in two runs, against 10 failures in a simultaneous run without the fix.

**Cost.** A remote replay on idle nodes starts at 256 KiB per round trip, until its window has grown.

**Test.** `TestRemoteReplaysOfIdleNodesShareNarrowLink`.
