# A benchmark of one region with slow machines

On [real machines](where-the-time-goes.md), slow servers set the tail and cause the errors. Three nodes on loopback show none of that, so `make bench-region` emulates the machines on one host.
[The manual](../docs/benchmarking.md#one-region-with-slow-machines) defines its scenarios and columns. It must measure release 0.5 unchanged, so it injects every fault from outside the server, and runs the generator and `init` of the binary under test.

## Options

| Need | Chosen | Not chosen |
| --- | --- | --- |
| Delay and loss | A network namespace and a TUN device for each process, with a delay line in user space | The kernel at hand has no netem. `--link-file` delays only peer messages, inside the server. Neither it nor a TCP proxy can lose a packet, so both would hide TCP's timeout of 200 ms. |
| Jitter | One draw for each link and round trip | With one draw for each packet, a link that keeps its order gets a longer median the more packets it carries. Reordering would make TCP retransmit. |
| A slow disk | A loop device in memory for each node, and a write limit of a control group | On one file system, the nodes would share its journal, and a limit on one could delay all. FUSE or a seccomp supervisor would add a process to every write. Neither was tried. |
| CPU shortage | A quota for each 20 ms | Competing processes give no exact share. The earlier scenarios used SIGSTOP, which remains for stalls. |
| Reads during a stall | All reads over 50 ms, divided by the reads that arrived during stalls | The generator of 0.5 has no finer timeline than seconds. A probe in the benchmark would use the client of the working tree. The result is an upper bound: the stalls take 15% of the time, so 0.1% of slow reads between them add 0.6 points. |

It replaces `bench-slow-cpu`, `bench-starved-cpu`, `bench-slow-link`, `bench-slow-and-silent` and `bench-weak-node`, which other pages of the journal quote.

## Accuracy of the emulation

These runs had three one-core nodes, one forwarding thread and 100,000 to 400,000 requests/s.

- A UDP probe beside the load measured a median of 2.6 to 2.9 ms for a round trip of 2 ms. A packet waited for the forwarder both before it was read and after it was due. Counting its delay from the forwarder's previous turn gave 2.35 to 2.5 ms, including the probe's own wake-ups.
- Before that correction, a round trip of 50 µs really took 1 ms, and a read 5.5 ms, against 1.8 ms on loopback with TLS. The first guesses were wrong: CUBIC in place of BBR gave 5.6 ms, and tmpfs in place of the loop devices 5.4 ms. Round trips below about 1 ms are not accurate.
- An MTU of 60,000 had 0.063 packets for each request, against 0.105 with 9,000, and similar latencies.
- A forwarder used 60% of a core for about 40,000 packets/s, including its polling. A WAL sync took 0.7 to 1 ms.

## Release 0.5

**The machine was shared with other work,** with a load average of 37 to 120 on its 32 virtual CPUs. Each figure is one run of 4a555cb9, with a round trip of 2 ms.
Many packets were late, so the tails are too high, and only large differences count. Latencies are p50 / p99 / p99.9 in ms; halve them for round trips.
`inf` is a failed request. Packets, bytes and forwarded operations are for each request.

### Three nodes at half of the saturated rate

The nodes were pinned, on seven CPUs in all. The flags were `-nodes 3 -duration 10s`, which selected 380,477 requests/s.

| Scenario | Thousand/s | Reads | Writes | p99 after 2 s | Slow reads, % | Errors | Outage | Leader changes | Packets | Bytes | Forwarded | Late packets, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 377 | 16 / 31 / 37 | 22 / 40 / 48 | 35 | 0 | 0 | 78 | 0 | 0.111 | 472 | 0.087 | 2.7 |
| `saturation` | 784 | 25 / 63 / 80 | 49 / 101 / 130 | 86 | 4.3 | 0 | 174 | 0 | 0.067 | 467 | 0.086 | 11 |
| `stalls` | 377 | 18 / 350 / 497 | 25 / 344 / 477 | 377 | 73 | 0 | 452 | 48 | 0.102 | 482 | 0.11 | 5.5 |
| `pauses` | 377 | 19 / 81 / 98 | 27 / 98 / 116 | 86 | 9.1 | 0 | 147 | 4 | 0.097 | 469 | 0.087 | 3.2 |
| `zone-cpu` | 376 | 24 / 1,227 / 1,453 | 34 / 2,003 / 3,287 | 1,180 | 23 | 0 | 1,551 | 16 | 0.085 | 497 | 0.14 | 8.3 |
| `zone-kill` | 377 | 19 / 52 / 123 | 24 / 80 / 114 | 51 | 1.2 | 0 | 172 | 16 | 0.079 | 428 | 0.068 | 5.5 |
| `two-slow` | 250 | 293 / inf / inf | 460 / inf / inf | inf | 93 | 1,144,622 | 2,195 | 0 | 0.052 | 332 | 0.065 | 10 |
| `disk-and-link` | 132 | inf / inf / inf | inf / inf / inf | inf | 72 | 2,365,231 | 3,253 | 16 | 0.057 | 192 | 0.042 | 1.3 |
| `node-loss` | 376 | 27 / 392 / 656 | 34 / 405 / 679 | 410 | 28 | 0 | 442 | 0 | 0.108 | 546 | 0.259 | 4.9 |
| `link-loss` | 377 | 20 / 231 / 560 | 27 / 194 / 647 | 238 | 8 | 0 | 259 | 0 | 0.105 | 505 | 0.174 | 4.8 |
| `zone-cpu=5` | 332 | 194 / inf / inf | 198 / inf / inf | inf | 60 | 404,052 | 4,534 | 16 | 0.074 | 421 | 0.075 | 14 |
| `zone-cpu=75` | 378 | 17 / 43 / 58 | 24 / 61 / 81 | 49 | 0.366 | 0 | 118 | 0 | 0.105 | 473 | 0.087 | 3.8 |
| `node-loss=1` | 377 | 23 / 110 / 228 | 32 / 111 / 227 | 111 | 12 | 0 | 207 | 0 | 0.097 | 478 | 0.093 | 2.5 |
| `node-loss=30` | 238 | 1,959 / inf / inf | 1,576 / inf / inf | inf | 79 | 1,207,850 | 5,886 | 16 | 0.072 | 398 | 0.194 | 12 |
| `node-cpu` | 376 | 31 / 1,370 / 2,079 | 46 / 2,105 / 3,213 | 1,573 | 39 | 11 | 1,489 | 15 | 0.083 | 498 | 0.169 | 9.3 |
| `weak-node` | 666 | 28 / 100 / 177 | 55 / 161 / 202 | 127 | 12 | 0 | 262 | 0 | 0.069 | 476 | 0.093 | 13 |
| `zone-cut` | 377 | 19 / 209 / 400 | 25 / 149 / 416 | 43 | 2.1 | 0 | 342 | 16 | 0.078 | 424 | 0.068 | 4.9 |
| `slow-and-silent` | 366 | 78 / 1,855 / inf | 141 / 1,992 / inf | inf | 60 | 33,771 | 1,111 | 50 | 0.079 | 477 | 0.089 | 11 |
| `slow-disk` | 377 | 21 / 490 / 1,090 | 30 / 324 / 687 | 557 | 5.7 | 0 | 755 | 16 | 0.092 | 474 | 0.118 | 7.1 |
| `slow-link` | 364 | 36 / inf / inf | 61 / inf / inf | inf | 39 | 101,589 | 2,619 | 16 | 0.088 | 523 | 0.123 | 12 |
| `disk-and-peers` | 243 | 161 / inf / inf | 381 / inf / inf | inf | 72 | 1,217,837 | 3,032 | 16 | 0.088 | 428 | 0.112 | 9.5 |
| `client-cpu` | 371 | 19 / 726 / 756 | 24 / 722 / 761 | 754 | 31 | 0 | 810 | 0 | 0.106 | 470 | 0.085 | 4.2 |

### Six nodes at a low rate

All processes shared seven CPUs, with `-nodes 6 -rate 100000 -duration 8s`. With pinned nodes on CPUs that other work kept busy, even `none` failed 118,884 requests, so those runs are left out.

| Scenario | Thousand/s | Reads | Writes | p99 after 2 s | Slow reads, % | Errors | Outage | Leader changes | Packets | Bytes | Forwarded | Late packets, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 99 | 14 / 24 / 30 | 19 / 33 / 41 | 28 | 0 | 0 | 65 | 0 | 0.65 | 751 | 0.543 | 6.5 |
| `stalls` | 99 | 15 / 213 / 328 | 22 / 209 / 333 | 229 | 26 | 0 | 387 | 42 | 0.571 | 731 | 0.557 | 6.9 |
| `pauses` | 100 | 14 / 66 / 76 | 21 / 75 / 86 | 70 | 3.9 | 0 | 113 | 0 | 0.592 | 733 | 0.542 | 7.1 |
| `zone-cpu` | 99 | 16 / 352 / 516 | 21 / 450 / 562 | 221 | 18 | 0 | 818 | 35 | 0.432 | 721 | 0.563 | 3.4 |
| `zone-kill` | 99 | 15 / 23 / 38 | 18 / 32 / 46 | 27 | 0.044 | 0 | 89 | 32 | 0.417 | 651 | 0.529 | 0.814 |
| `disk-and-link` | 99 | 15 / 377 / 490 | 21 / 484 / 1,544 | 328 | 17 | 0 | 1,855 | 29 | 0.54 | 765 | 0.602 | 1.8 |
| `node-loss` | 99 | 15 / 203 / 376 | 22 / 227 / 426 | 229 | 5.4 | 0 | 356 | 0 | 0.582 | 738 | 0.564 | 6.7 |
| `link-loss` | 99 | 14 / 81 / 137 | 20 / 38 / 227 | 82 | 1.2 | 0 | 256 | 0 | 0.636 | 740 | 0.552 | 6.3 |

### Twelve nodes at a low rate

All processes shared twelve CPUs, with `-nodes 12 -rate 150000 -duration 8s`. Other work disturbed the run of `none`, so `link-loss` and `zone-kill` are better references.

| Scenario | Thousand/s | Reads | Writes | p99 after 2 s | Slow reads, % | Errors | Outage | Leader changes | Packets | Bytes | Forwarded | Late packets, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 148 | 21 / 199 / 400 | 31 / 266 / 589 | 246 | 9.9 | 0 | 767 | 0 | 0.843 | 867 | 0.772 | 26 |
| `stalls` | 148 | 19 / 164 / 306 | 27 / 141 / 324 | 180 | 15 | 0 | 406 | 38 | 0.958 | 889 | 0.777 | 38 |
| `pauses` | 149 | 19 / 69 / 83 | 28 / 81 / 95 | 74 | 2.8 | 0 | 129 | 0 | 0.912 | 869 | 0.771 | 39 |
| `zone-cpu` | 149 | 17 / 607 / 1,002 | 23 / 743 / 1,120 | 197 | 14 | 0 | 1,422 | 66 | 0.776 | 850 | 0.796 | 16 |
| `zone-kill` | 149 | 16 / 27 / 65 | 20 / 36 / 67 | 30 | 0.191 | 0 | 110 | 65 | 0.755 | 797 | 0.761 | 11 |
| `disk-and-link` | 149 | 19 / 317 / 420 | 28 / 422 / 714 | 311 | 11 | 0 | 895 | 32 | 0.902 | 910 | 0.792 | 32 |
| `node-loss` | 149 | 19 / 146 / 257 | 27 / 135 / 289 | 156 | 2.4 | 0 | 340 | 0 | 0.96 | 874 | 0.775 | 36 |
| `link-loss` | 149 | 19 / 40 / 60 | 28 / 52 / 67 | 45 | 0.23 | 0 | 212 | 0 | 0.929 | 873 | 0.771 | 40 |

Six and twelve nodes have not been measured at half of their saturated rate, which needs a quiet machine.
`zone-cpu=25` was far worse than `zone-kill` at every size, but failed no request in these runs. An earlier run on three nodes failed 43.

## Cells that stall beside a slow disk

On real machines, one server's disk was limited to 15 MiB/s. At least four of its cells then stalled for about 18 s, although their other two voters looked healthy, and leaders later moved between those two for a slow link.

A variant of `disk-and-peers` shows a likely cause. It used `-nodes 3 -round-trip 12ms -duration 20s` and `disk-and-peers=35`, with the disk at 25% instead of 10%, and a build of 4a555cb9 that logged its withheld entries each second.
Call the leader L, the follower with the slow disk S, and the healthy follower H.

1. The marks of the [append credit](append-credit.md) take over 50 ms from L to H, so the limit of that link falls to its minimum of 128 KiB. Some cells get a backlog for H.
2. S returns marks without waiting for its disk, so L has no backlog for S. `replication.isRequired` counts a follower as current if it is live, in `StateReplicate` and without a backlog. It does not ask whether the follower acknowledges anything.
3. L therefore concludes that no commit waits for H, and gives those backlogs the class `AppendCatchUp`, which may send only while under half of the limit is in flight.
4. The other cells keep more than that in flight, and the shortest backlogs go first. The longest ones get nothing, and their cells commit only as fast as the disk of S allows.

In two runs, H acknowledged no entry of some cells for **18.5 and 19.5 s**, until the fault ended. A stalled disk is less harmful than a slow one, because its node counts as down, which makes H required.

| At 300,000 requests/s | Longest time in which H acknowledged nothing of a cell | Errors |
| --- | --- | --- |
| Unchanged | 19.5 s | 1,684,920 |
| S counts as current only while its reported sync latency is under 20 ms | Under the sampling interval of 1 s | 10 |

That change only tests the cause. With it, the write p99 was still 2.2 s.
The reproduction is incomplete: its cells went on committing through S, so the longest write outage was 3 s, and no leader moved for a slow link. It needed the added delay, for which the queues of the real network would have to account.
With `slow-disk` alone, the longest outage was 1.5 s.

A later attempt did not count a follower as current while it was demoted as slow. With `-nodes 3 -round-trip 12ms -rate 300000 -duration 16s` and `disk-and-peers=35`, three alternating runs failed 0, 86,807 and 767,169 requests,
against 334,467, 290,211 and 0 without it. That is no gain, so the stall remains. A demotion takes 3 s, which may be too late.
