# Replays of remote feeds failed on a limited link

**Found by** independent testing of feeds at f0608d0.

**Symptom.** At 20 Mbit/s between two regions, 40 replaying watches failed 56 to 75 times in 30 s, and two thirds of the bytes on the link were discarded.

**Cause.** [Each page had the allowance of the round trip](remote-watch-never-catches-up.md), at a rate that does not depend on the link.

**Fix.** The throttled feeds that a node reads from other regions share 256 KiB for that allowance. Each request names its share, because the serving node may be the one that shrinks the page.

**Failed attempt.** A window that each node applied only to its own pages left 34 failures: a serving node does not know which of its responses are still on the link.

**Cost.** One more field in the request, from `FeatureLevelExtendedState` on. Beside foreground requests, 16 or more feeds of a node that are behind at once get 16 KiB per round trip each, as in a30d092.

**Still open.** At 4 Mbit/s, the 256 KiB overflow the queue of the link: some of 4 replaying watches failed in 4 of 6 runs of c5dc526. The simulated link drops no packet, and did not show that case:
beside foreground requests, up to 16 watches had no failure in 20 s, even at 1.3 Mbit/s per source.
It shows the same symptom on idle nodes, where the window does not apply, because it only enlarges throttled pages. Each page then has 1 MiB, and 5 of 8 watches at 4 Mbit/s per source fail with "has made no progress".
In an experiment that limited each page to its share of the window, none of 12 failed. That change [was undone](remote-replays-fail-after-link-narrows.md).
On fast links, [the window grows](remote-watch-above-page-window-stays-behind.md).

**Tests.** `TestRemoteReplaysLeaveNoQueueOnNarrowLink`, and `TestKnownBugConcurrentRemoteReplaysTimeOutOnNarrowLink` for idle nodes.
