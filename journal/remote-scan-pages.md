# Pages of remote scans

`TestRelayedScansCompleteOnNarrowLink` failed on 12 of 20 seeds. The size of a page followed only the background rate, which reflects
regional latencies. Four scans asked for 31 KB each over a link of 128 KiB/s. That takes a second, and the timeout of a page was 700 ms.

A gateway now keeps a `flow.PageWindow` for the scans from each node of another region. Their pending pages share what the link has
delivered in a quarter of the timeout.

| Variant | Failing seeds |
| --- | --- |
| The background rate alone | 12 of 20 |
| The window, with pages of at least 16 KiB | 4 of 20 |
| The window, with pages of at least 8 KiB | 2 of 100 |
| The same, without multiplying the rate of one page by the number of pending pages (chosen) | 0 of 100 |

Four pages of 16 KiB alone take 580 ms with the round trip, which leaves little slack. The price is a slow start: by calculation,
a fast link reaches pages of 1 MiB after three round trips, and starts again after 10 s without a scan.

Medians of three reads of the other region in `cutline dev --regions 2`, whose links have a delay but no bandwidth limit:

| Read | Before | With the window |
| --- | --- | --- |
| A scan of 1 MB after 10 s without one | 0.18 s | 0.32 s |
| A scan of 200 MB, which the client moves to the replicas | 1.21 s | 1.10 s |
| A backup of 200 MB, likewise | 0.61 s | 0.66 s |
| The scan, with every page relayed | 15.5 s | 15.6 s |
| The backup, with every page relayed | 5.5 s | 5.7 s |
