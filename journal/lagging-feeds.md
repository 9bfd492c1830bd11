# Lagging feeds

[Replays](feed-replay.md) have since replaced the read-ahead and the limits of the pace that this entry describes.

## Problem

A watcher that left its tail read its own pages. Once it was 5 s behind they were background work, and beside requests they shrank to 16 KiB, each of which takes
one pass over a history file. After a burst of 25,000 puts, 1,000 watchers of a prefix were up to 74 s behind, and some ended. A single watch that was 6 s behind a busy cell
[never caught up](bugs/throttled-feed-stays-behind-on-busy-node.md).

The first versions of `make bench-watch-burst` did not show this on three CPUs. A burst of 5 MB fit the queues of the clients and of gRPC, and the watchers took the CPUs
of the writers and so paced them. It appeared with values of 1,000 bytes, and with the watchers blocked during the puts.

## Shared reads

| Option | Result |
| --- | --- |
| Put every lagging cursor in a catching-up tail | Not built. A tail reads from its lowest member, so each slow consumer that rejoins would hold back all others. |
| Share a read between equal positions, and cache its page | 40 watchers at consecutive revisions read 20 times the writes. They advanced in step, and never met. |
| Also join a read that starts within the cursor's last page | Kept. `TestLaggingWatchersShareTheirReads` reads 21 MB for 400 watchers of 2 MB, and 515 MB without sharing. |

The catching-up tail for [resumed watches](bugs/node-restart-ends-watches-of-remote-keys.md) became a merged read, which is a shared read of the hull of several ranges.
A cursor uses no read that started before its creation, so the cache gives it nothing that a longer queue could not have held. Expiry therefore needs no invalidation.
We first assumed the same of a recovery. But a slow watch, which was far before the lost interval, then got the lost writes from the pages of a faster one
(`TestSlowWatchGetsNoLostWriteFromCachedPage`). A cursor before the end of a lost interval now takes no cached page.

The random simulation never takes all 128 read slots. With `isSaturated` forced to true, so that every recent read could merge, 40 seeds passed.

150 watchers and 25,000 puts of 1,000 bytes, with all processes on three CPUs of a shared machine, and a retention of one minute. The versions alternated:

| Version | Time until all watchers have the burst | The same time at the live rate |
| --- | --- | --- |
| 14cca3b | Never: a watch ended as `EXPIRED` in each of three runs | |
| All changes of this entry | 13.4, 9.4 and 9.3 s | 16.0, 14.4 and 10.1 s |

The live rate comes from bursts of 739 puts, whose fixed costs lower it.

## Page size and pace

These figures are simulated, with one seed. The heavy load is that of `TestFlowControlOfOverdueReplays`: 70% of the capacity, with a write p99 of 13.4 ms and a read p99 of 6.6 ms.
Two watches start 9 s behind. The light loads are 100 and 1,000 requests/s, beside a replay that takes 0.19 s on an idle cluster.

| Version | History that the two watches read in 4 s | Write; read p99, ms | Replay beside the light loads |
| --- | --- | --- | --- |
| Pages of one request's duration | 0.8 and 0.4 s | 12.5; 6.4 | 4.0 and 4.6 s |
| Pages of 100 ms of the rate | 2.5 and 2.2 s | 13.9; 7.1 | 1.1 and 0.55 s |
| Only unthrottled reads for overdue cursors, of 256 KiB from a peer | 4.8 and 4.4 s | 17.5; 9.2 | Not run |
| Both | 5.0 and 4.5 s | 18.1; 9.4 | 1.1 and 0.55 s |
| Both, with 1 MiB from a peer | 6.8 and 6.9 s | 20.8; 10.6 | Not run |
| Two live watches, for comparison | 4.0 s | 13.7; 7.2 | |

We expected an overdue feed to cost twice as much as a live one. It costs more, probably because of the passes over files. The pace therefore applies only within a minute of the present, and not
to a change feed with a last cut. A priority within the throttle was not built: the floor of the rate can be below the write rate of the watched range.

## One pass for many pages

"Both" passed `TestFlowControlOfOverdueReplays` on its first seed, and failed on 13 of 20: a watch fell further behind, or the p99 rose by more than half.
Small pages were limited by their passes, and large ones delayed the requests on their link. A node now keeps the result of one pass, up to 64 pages or 2 MiB, for the next pages
of that range (`history.ChangeReadAhead`). These figures are of seeds 2, 13 and 14, whose write p99 is 11.6, 11.2 and 12.1 ms without the watches.

| Overdue page; throttled page; pace | History read in 4 s | Write p99, ms |
| --- | --- | --- |
| 256 KiB; 100 ms; 2, without read-ahead | 3.5 to 5 s over all seeds | 17.7, 18.1, 19.2 |
| 64 KiB; 100 ms; 2 | 6.9 s | 22.9, 17.7, 22.2 |
| 16 KiB; 100 ms; 2 | 6.9 s | 17.8, 17.2, 16.0 |
| 32 KiB; one request's duration; 1.25 | 4.1 to 4.4 s | 14.8, 14.3, 16.3 |
| 16 KiB; one request's duration; 2, which is kept | 6.9 s | 15.9, 15.1, 15.1 |

All 20 seeds pass, with a p99 that is 7 to 48% higher. With read-ahead, pages of 100 ms no longer sped up a replay of 20 MB beside 100 and 1,000 gets/s (1.6 and 0.86 s with them, 1.6 and 0.68 s
without), so they were removed. An overdue page grows to 256 KiB while its cursor stays behind the pace, so that the round trip does not limit it.

The passes had also limited the bypass. With eight watches of different ranges on each of two nodes, the write p99 was 19.7 ms before read-ahead. With it, four overdue reads
from peers at once gave 31 ms, two gave 24 ms, and one, which is kept, 19 ms. Reads of other regions used to take these slots although they stayed throttled.

## Still open

- A replay beside a light load takes longer than on an idle cluster. The rate starts at three times its floor, and doubles once per verdict.
- Lagging watches whose ranges overlap but differ share no read unless all slots are taken, and can stay behind (`TestKnownBugManyOverlappingReplaysStayBehindOnBusyNode`).
- Feeds and [scans](bugs/relayed-scans-collapse-on-limited-link.md) of another region have no pace, and their pages are unchanged.
- Each watcher reads a revision that exceeds one part by itself.
