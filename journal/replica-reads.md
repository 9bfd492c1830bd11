# Reading scans from the nodes that have the replicas

## Problem

A node in a region of 12 has a quarter of the cells, so it relayed three of four pages of a scan. Each of those crossed the network twice, and
all pages counted against the background throttle of that one node, including those of `verify` in all regions.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Look up the locations before every scan | A small scan would pay a round trip, and often a TLS handshake. |
| Cache the directory in the client | Thousands of clients would hold and refresh it for a rare operation. |
| Start on the gateway, and look up the rest after 512 KiB | Chosen. A header says whether the gateway relays at all, so a cluster of three nodes does no lookup. The pages that the gateway has read ahead are wasted. Backups and `verify` avoid that with `ExpectManyRows`. |

An advertised address may lead to another cluster, for example behind a tunnel. A check when the connection opens is not enough, because gRPC
reconnects by itself. Each stream therefore names its cluster in a header, and the client checks it before it uses a page.

## Rehearsal on a shared machine

Twelve nodes and the command shared 12 CPUs, with 24 cells and 4M keys of `write-only.json`. The old and the new command ran alternately against the same servers.

| Command | Time before (s) | After | Server CPU before (s) | After | Background work of the gateway before (MB) | After |
| --- | --- | --- | --- | --- | --- | --- |
| `scan ""` | 7.46, 6.29, 6.30 | 6.43, 6.34, 6.60 | 11.3, 8.0, 8.5 | 6.2, 6.8, 7.1 | 832, 846, 832 | 213, 237, 212 |
| `backup` | 1.07, 1.08, 0.85 | 0.68, 0.69, 0.58 | 4.8, 5.1, 4.5 | 2.9, 2.7, 2.5 | 832, 832, 832 | 204, 204, 187 |
| `verify` | 0.38, 0.36, 0.39 | 0.37, 0.37, 0.38 | 3.4, 3.4, 3.3 | 3.3, 3.3, 3.4 | 156, 156, 156 | 12, 12, 12 |

The single scan and `verify` did not become faster on loopback. What remains on the gateway is about its own share of the cells.

A scan into a pipe took 9.5 s. With the four nodes of one zone killed after 50 MiB it took 8.8 s, and with them paused 19.5 s, because each silent node costs a
timeout. All three outputs had the same hash.

## Costs

A large scan opens one stream for each remote cell, one after another, whereas the gateway reads ahead in three cells. A large scan followed by many almost empty cells
may therefore be slower; that was not measured. Rate limits apply per node, so a principal's parallel scans now draw on the limits of several nodes.

## Redirects

The same doubt about advertised addresses kept `FollowRedirects` off, and only the benchmark set it. A client now follows a redirect to one of its configured endpoints,
which its user has already vouched for. Other addresses still need the setting, because the operation stream does not name its cluster.
