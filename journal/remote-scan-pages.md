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
a fast link reaches pages of 1 MiB after three round trips, and starts again after 10 s without a scan. This was not measured on real links.
