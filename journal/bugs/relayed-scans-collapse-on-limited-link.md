# Relayed scans of another region failed on a limited link

**Found by** independent testing of streams at 1587443.

**Symptom.** At 20 Mbit/s between two regions, 8 relayed scans beside 100 gets per second failed 13 to 16 times in 30 s, and delivered 420 KiB/s of a full link.

**Cause.** [A page had the allowance of the round trip](remote-watch-never-catches-up.md), at a rate that does not depend on the link. A page that timed out was requested again at the same size.

**Fix.** That change is undone for scans. It stays for feeds, within a window, because they would otherwise never catch up. The same run has no failure, and 2,018 KiB/s.

**Failed attempt.** A window per remote node, which halved when its pings rose or a page took a second, passed a model of the link. On real processes, 3 scans still failed at 20 Mbit/s
and 66 at 100 Mbit/s. It lacked [the share in the request](remote-feed-replays-collapse-on-limited-link.md), and may have taken pings that included the queue as its base.

Two attempts with that share followed, each measured once for each link, on real processes 70 ms apart:

| Pages | 1 Mbit/s, 1 scan | 4 Mbit/s, 1 scan | 10 Mbit/s, 4 scans | 100 Mbit/s, 1 scan |
| --- | --- | --- | --- | --- |
| c5dc526 | No failure | Get p99 108 ms | 94 ms | 201 KiB/s |
| A share of 256 KiB | No row; 2 failures | 1,012 ms | 187 ms | Not run |
| That share, for pages that double while they take under 15 ms more than the shortest round trip | No failure | 250 ms | 196 ms | 1,659 KiB/s |

The second failed no scan, also at 20 Mbit/s with 8 scans and at 100 Mbit/s with 40. A bound of 40 ms, or a growth of 1.25, delayed the gets about as much.
It was not kept: it doubles the p99 of foreground requests on narrow links, and its field needs a feature level, which would end the return to c5dc526.

**Cost.** Beside foreground requests, a relayed scan again got about 16 KiB per round trip. [A later fix](relayed-scan-stays-below-floor-rate.md) removed that cost.

**Test.** `TestRelayedScansCompleteOnNarrowLink`.
