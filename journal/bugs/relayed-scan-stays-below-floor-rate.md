# A relayed scan of another region stayed below the least rate

**Found by** the [fix for limited links](relayed-scans-collapse-on-limited-link.md), as its cost.

**Symptom.** Beside foreground requests, a scan or an etcd `Range` of another region got about 16 KiB per round trip: 224 KiB/s in the simulation, where background work is promised 512 KiB/s.

**Cause.** A scan has one page in flight, and both ends sized it for the duration of one regional request.

**Fix.** A page also covers the round trip, as that of a feed does, up to what its source has delivered in 100 ms. The request carries that window, so that a busy source applies it too.
The field needs `FeatureLevelCorrectedApply`. On real processes beside 400 requests/s, a scan of 8.4 MB took 0.5 s instead of 1.9 s, in one run each.

**Cost.** On a link that is slower than the background rate, other requests wait behind a page for up to about 100 ms. At 4 Mbit/s a page of 16 KiB took 32 ms. Only the simulation has measured such a link.

**Tests.** `TestRelayedScanReachesFloorRate` fails without the growth, and without the field. `TestRelayedScanOccupiesNarrowLinkBriefly` fails with a window of 1 s.
