# Relayed scans of another region failed on a limited link

**Found by** independent testing of streams at 1587443.

**Symptom.** At 20 Mbit/s between two regions, 8 relayed scans beside 100 gets per second failed 13 to 16 times in 30 s, and delivered 420 KiB/s of a full link.

**Cause.** [A page had the allowance of the round trip](remote-watch-never-catches-up.md), at a rate that does not depend on the link. A page that timed out was requested again at the same size.

**Fix.** That change is undone for scans. It stays for feeds, within a window, because they would otherwise never catch up. The same run has no failure, and 2,018 KiB/s.

**Failed attempt.** A window per remote node, which halved when its pings rose or a page took a second, passed a model of the link. On real processes, 3 scans still failed at 20 Mbit/s
and 66 at 100 Mbit/s. It probably lacked [the share in the request](remote-feed-replays-collapse-on-limited-link.md), which scans have not tried.

**Cost.** Beside foreground requests, a relayed scan or an etcd `Range` of another region again gets about 16 KiB per round trip, as in a30d092.

**Tests.** `TestRelayedScansCompleteOnNarrowLink` and `TestKnownBugRelayedScanStaysBelowFloorRate`.
