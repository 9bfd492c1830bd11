# Background work, lanes and liveness

## Problem

One region of 12 eight-core servers served 3.83M requests/s until the large scans started. Then 13-25% of the requests failed. Scans had
no rate limit, pings shared one queue with Raft entries, and only a pong showed that a peer was alive.

The scans were only the trigger. The network of those machines was nearly full without them; [congested-networks.md](congested-networks.md)
has that part.

## The throttle

[A scheduler](scheduler.md) has since replaced this controller.

`flow.Throttle` is a token bucket whose rate follows the 90th percentile of foreground latency. It compares that with a *baseline*, the
same percentile while background work is at its floor. A fixed threshold cannot work: a normal request takes 1 ms on loopback, and 100 ms
on the machines above. Request latency was chosen over round trips and fsync times, because it includes both, and is what the target names.

`TestFlowControlOfGreedyScans` simulates six nodes at 70% of their capacity, with 48 greedy scans. Each row adds one change, and is one seed.

| Version | Put p99 without; with scans, ms | What it showed |
| --- | --- | --- |
| No throttle | 8.6; 404 | |
| The first throttle, with the lanes and liveness below | 8.6; 51 | A page of 800 KB occupied a link for 30 ms. One sample in 256 gave ten samples a second. |
| Pages of one request's duration, one more sample every 2 ms, half the floor | 8.7; 23 | The floor alone was a sixth of the link. |
| A floor of 48 bytes per foreground request, and a tolerance that follows the noise | 8.7; 11.4 | |
| The same, after unrelated changes | 7.6; 25.7 | The baseline was still that of an earlier overload, and its descent counted as noise. |
| A baseline that falls eight times faster than it rises | 7.6; 8.3 | Five more seeds had ratios of 1.10 to 1.22. |

Two mistakes showed in the unit test's model, where the foreground triples its latency and 100 MB/s would be tolerable:

- The rate stayed at 36 MB/s. We guessed that one congestion halved it twice, and separated the halvings by 200 ms. That gave 28 MB/s.
- The real cause was that the baseline stopped rising as soon as the latency was just within the tolerance. The rate now stays at its floor
  until the baseline has arrived.

A fixed floor was rejected because no value suits both a simulated link of 25 MiB/s and a billing scan that needs 10 MB/s from each real server.

The Go client has a throttle of its own, since twelve nodes can send more than one reader receives. Its gain is not proven: one run of 45 s
with the old client and the new servers had no error.

Merges are not throttled. They already run at a low kernel priority, and delaying them fills the disk.

## Lanes and liveness

- Pings and votes pass other messages within the existing connection. A connection of their own would add packets, which are the scarce resource.
- Any message keeps a peer live. That alone would keep a leader whose link works in one direction, so a sender marks its messages while it
  does not hear the recipient.
- The silence timeout is four times the slowest recent round trip, from 250 ms to 1 s.

These three were not measured separately. Together, a collapsed link with full queues for 70 s caused two changes of leader among 400 cells.

## Credits and the retained log

- A timed-out write keeps its credit while it is in the log, and its retry waits for that entry. Unit tests count the entries; the gain was not timed.
- A cell may use the retained log that others leave, up to a quarter of the budget: 256 MiB instead of 10 MiB with 100 replicas.
- That exposed a livelock, in 24 of 40 seeds of `TestCopyOfBusyCellConverges`. A leader that drops entries before each heartbeat only repeats its
  offer of a checkpoint, and a follower that already had the offered entry did not answer. It now acknowledges the offer, and all 40 pass.

## Real processes at 70% of the main job

[The list of earlier figures](earlier-figures.md#background-work) has the commands and every run. The controller was not changed for these trials.

- The import gains most. Without the throttle it raised the write p99 from about 10 ms to 94-122 ms, and with it to 11-14 ms on a quiet host.
  It then takes at least four times as long.
- The first runs timed the idle import right after a workload: 0.87, 0.90 and 0.80 s against 0.95, 0.80 and 0.63 s. Nodes may still have had their
  limit. With a delay of 3 s in the scenario, the change of dac1648 and 32 cells, it took 0.73, 0.76 and 0.78 s against 0.80, 0.61 and 0.86 s.
  The old version's own range is as large as the difference.
- The first trial of copies used 12 cells to save time, since a decommission moves only about 2.5 replicas a second in both versions. The write p99
  rose 1.5, 3.1 and 2.0 times. That trial mixed several causes: the cells split meanwhile, and one leadership transfer delays a twelfth of all writes.
  With 32 cells none split, and the ratios were 1.19, 1.05 and 1.59. The remaining miss was not traced. The throttle paces neither leadership
  transfers nor the loading of a finished copy. Copies with 96 cells were not measured.
- The main job at 540c7cf was not slower than at 33a7810: 174 CPU seconds against 175-177, and a write p99 of 19-20 ms against 21-24 ms, apart from one old
  run with 204 CPU seconds of steal. An earlier comparison with 9M keys for 20 s had 267-272 CPU seconds at a4ad95f, and 242-245 at a6579b6.

With 32 cells, one import on a quiet host raised the read p99 1.84 times, while the generator's own send delay rose from 0.9 to 3.2 ms. The command
was competing with the generator for CPUs. On CPUs of its own it left the send delay at 0.9 ms, and raised the read p99 at most 1.24 times in three runs:

```sh
mkdir -p bin
printf '#!/bin/sh\n[ "$1" = import ] && exec taskset -c 12-19 %s "$@"\nexec %s "$@"\n' $PWD/bin/cutline $PWD/bin/cutline > bin/pinned
chmod +x bin/pinned
make bench-background CPUS_PER_NODE=4 KEYS=3000000 RATE=640000 WARMUP=2 CELLS=32 DURATION=6 SCENARIO_FLAGS="-filter import -binary $PWD/bin/pinned"
```

## A refusal that could take effect

Reading the overdue writes together with the cost limits of transactions found a fault. Once a first attempt had timed out, its cost excess answered the oldest
waiter, which could be a retry whose own entry then committed. An excess now answers only the proposal that caused it; `TestExcessOfOverdueTxnRefusesNoProposedRetry` has the interleaving.

## Repairs are not background work

At first every copy passed the throttle. Under overload on two-core machines, an emptied node then installed none of its nine replicas in 123 s, and all of them
within 16 s of the load's end. A second lost disk in that time would have cost a majority. Only moves are throttled now; a repair keeps its limit of 100 MiB/s.

## The end of the foreground

`TestScansOfIdleClusterKeepTheirRate` failed for two of eight seeds, and for one at 16e7f56. A node kept its limit for over 1 s after the last request, because samples were dated by the
verdict that consumed them. The limit now ends 750 ms after that request. The eight seeds went from 143-165 to 147-167 MiB/s, where the test requires 145.

## Scans beside a light load

`make bench-operations` showed that every scan took over 1 s, whether it had 10 MB or 128 MB, while its digest took 40 ms. A few gets just before had made the throttle start near its floor and rise by 8% per interval,
although they took 0.3 ms. The rate now doubles while the 90th percentile is below half of the 5 ms that always count as normal (7d07b67).

Beside 3,000 requests/s, `cutline scan` of 300,000 rows took 0.78, 0.81 and 0.77 s, against 2.97, 2.99 and 3.00 s. The write p99 of the 10 s around it was 7.8, 4.7 and 6.2 ms, against 2.5, 4.2 and 6.6 ms. The machine was shared.
