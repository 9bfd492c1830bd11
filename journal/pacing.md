# Pacing, and the cost per Raft entry

## Problem

The baseline served the main job's 920,000 requests/s only with all cores busy, and a p99 of 170 to 980 ms. Its profile was not
dominated by per-operation work but by per-batch work: wake-ups, socket writes (8-10 µs each), an fsync, and one Raft entry or read
round per cell. With 96 cells and 120,000 writes/s, a cell gets one write every 0.8 ms, so an entry that is proposed at once holds
hardly more than one write.

## Where a request can wait

| Stage | Interval | Applies |
| --- | --- | --- |
| Client sends | 1 ms | While earlier operations are in flight ([client-stream.md](client-stream.md)) |
| Poller reads | 1 ms | From 64 unanswered operations per poller |
| Event loop takes reads | 0.6 ms | From 15,000 attempts/s per loop |
| Event loop takes writes | 2 ms | The same |
| Responses | 0.5 ms | While the connection has other operations running |
| Forwarded requests and results | See [forwarding.md](forwarding.md) | |

Raft messages and WAL completions are never paced. They are on the path of a batch that has already waited.

## Fixed against adaptive

Fixed pacing is the same code with thresholds of zero. A sequential caller then waits for the next interval at each stage. On an idle
cluster the median get took 2.1 ms in three runs, against 0.32, 0.33 and 0.41 ms; the median put took 2.2, 2.2 and 2.3 ms, against 0.87, 0.95 and
1.19 ms. To repeat that, set `MinRate` and `minPacedOperations` to 0 and run `make bench-idle`.

Adaptive pacing does nothing below its thresholds and is identical above them, so it has no case in which it loses to
fixed pacing. Its own weak range is just above the threshold: 64 synchronous callers wait 2.7 ms for a get that takes one caller 0.4 ms,
although the servers are almost idle. A threshold on the measured utilization of a loop would avoid that. It was not built.

Single runs on an otherwise idle 32-core machine, with 9M keys and three nodes of 4 cores. Commit 6125c64 is the last with the
environment variables that select the variants.

| Variant | Requests/s | Cores per node | Write p99, ms |
| --- | --- | --- | --- |
| Poller 0.5 ms, loops 1 ms | 800,000 | | 30 |
| Poller 1 ms, loops 1 ms | 800,000 | | 73 |
| Poller 1 ms, reads not paced in the loops | 800,000 | | 54 |
| The same with [background priorities](scheduling.md) | 800,000 | 3.09 | 20 |
| The same, writes not paced | 800,000 | 3.25 | 28 |
| Poller 1.5 ms, writes 2.5 ms, client 2 ms | 800,000 | | 21 |
| The chosen intervals | 920,000 | 3.57 | |
| No pacing in the loops | 920,000 | 3.66 | |

The p99 of a single run varies by a factor of two, so only large differences count. The gain in CPU is smaller than expected: 3-5%.
A loop that is nearly saturated forms batches by itself, and without pacing it spends whatever CPU is left on smaller batches. For the
same reason CPU time is a poor measure here: the nodes use 3.2 cores at half the load and 3.6 at the full load.

Two equal intervals in series are a trap. A batch from the poller just misses the loop's interval and waits a whole further one, so the
loop's read interval is shorter than the poller's.

## What else cuts the cost per entry and per operation

LADDER

## What failed

- A `sync.Pool` of calls was slower than allocating them in slabs. A call is taken on the poller's core and returned on a loop's, and
  moving its cache lines (215 ns each between core complexes) costs more than clearing new memory.
- A node-wide counter of admitted calls had the same cost, for one line. Bounds are now per link and per poller.
- Longer intervals (the last row at 800,000/s) raise the median and leave the p99 where it is. The tail has other causes; see
  [scheduling.md](scheduling.md).
