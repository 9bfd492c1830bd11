# A throttled feed stays behind on a busy node

**Fixed** for a feed of its own region: see [lagging feeds](../lagging-feeds.md) and [replays](../feed-replay.md).

**Found by** a simulation of [a watch that stayed behind on shared cores](remote-watch-above-page-window-stays-behind.md). Whether that run had this cause is unknown.

**Symptom.** A cell takes puts of 2.1 MB/s, a fifth of its capacity. A local watch that starts 3 s behind catches up within a second. One that starts 6 s behind gets about 170 KiB/s,
although the limit of background work is 3 MiB/s, and loses 0.9 s each second.

**Cause.** Beside foreground requests, the page of a feed that is over 5 s behind shrinks to 16 KiB. A delta file is sorted by key, so each page takes one pass over the watched range of that file
(`readDeltaChanges`). With files of 16 MiB, that cost limits the feed, and the throttle charges only the returned bytes.

**Experiments.** The watch catches up if its pages do not shrink, and also if no flush occurs. The effect of whole pages on the latency of foreground requests was not measured.

**Test.** `TestThrottledWatchCatchesUpWithWrites`.
