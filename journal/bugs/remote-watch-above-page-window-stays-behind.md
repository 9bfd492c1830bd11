# A remote watch of over 256 KiB per round trip stayed behind

**Found by** independent testing of feeds at c5dc526. A regression of 212ef2d.

**Symptom.** After a partition of 7 s, a watch of 2 MB/s at 200 ms fell further behind until it expired, on a link without a limit.

**Cause.** [The window of throttled remote feeds](remote-feed-replays-collapse-on-limited-link.md) was fixed.

**Fix.** The reading node estimates what each source delivers within 100 ms above the shortest round trip (`flow.PageWindow`), and uses that if it is at least 384 KiB. The request already had the field.
On real processes the watch catches up, and so does one of 6 MB/s at 70 ms.

**Failed attempt.** Without the minimum of 384 KiB, 4 watches at 4 Mbit/s had 18 failures in 6 runs, against 7 for c5dc526. With it, they had 1 in 4 runs.

**Cost.** Replays can add about 100 ms to the queue of a link above 30 Mbit/s. Independent testing at 652bb30 found that at 20 Mbit/s too:
eight replays raised the p90 of remote gets from about 115 to 242 ms, at the same throughput. One early page can raise the estimate above 384 KiB there.

**Still open.** The watch of 6 MB/s stayed behind in one run that shared three cores with two other clusters. The cause was not traced: busy nodes lower the rate of background work, and delay the pages. The simulation shows [one such cause](throttled-feed-stays-behind-on-busy-node.md).

**Tests.** `TestRemoteWatchCatchesUpAboveInitialWindow` and `TestPageWindowFollowsLink`.
