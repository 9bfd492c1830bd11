# Where the time of the main job goes

## At full size, on 72 servers

One run at 4a555cb9, with TLS and a retention of 2 minutes: 900M keys in 2,400 cells, 40,000 clients and all scans. Each of six regions had 12 servers and 12 generators, of eight cores each.
These virtual machines share their hosts, differ in speed by up to a factor of 2, and tunnel their traffic on their own cores. No answer was wrong.
The percentages refer to the eight cores of the median server, so they do not add up to 100%. Latencies are in-region, as p50 / p99 in ms.

| | Load of the keys | Requests: 23M/s for 300 s |
| --- | --- | --- |
| **Time** | 108 s | A write took 89 / 794, and a read 66 / 728. Of the requests, 0.099% failed. Two scans were late, and the p99 of the cut lag was 743 ms. |
| **Limit** | About 33 s, so the load took 3.3 times that | 6.2 ms for a write and 5 ms for a read, with the idle round trip of 2.5 ms: the medians are 14 and 13 times that. Under this load a round trip took 13.6 ms, which gives limits of 28 and 27 ms, and ratios of 3.1 and 2.4. |
| How it was counted | Each server must write 9.4 GB once, at 280 MB/s, and needs about as long to receive them at 320 MB/s. It wrote 22 GB. | Two round trips, plus a sync of 1.2 ms for a write. A client that asked two replicas itself could read in one. |
| **Half, 90% and the last** | The generators had finished after 78, 106 and 108 s. | All servers serve until the end. The six regions had a write p99 of 240, 394, 632, 801, 1,504 and 1,840 ms. |
| **Computing** | 33%, including the sending within the process | 32%: 11 for Raft, the WAL and applying, 8 for the front end, 7 for reads, 3 for wake-ups, 2 for the history and 0.1 for garbage collections |
| **Sending** | 14% outside the process | 30%: 8 for sockets, TLS and frames within the process, and 21 for the tunnels, the kernel and the samplers |
| **Disk**: idle with I/O pending; how busy the disk was | 2%; 38% | 3%; 34% |
| **Waiting**: taken by the host; idle | 17%; 28% | 10%; 22%. The idle time is spent waiting for other machines, and in deliberate intervals. |
| **Why the last were last** | The fastest region ended at 65 s, and the two slowest at 104 and 108 s. Most generators of a region ended together, which suggests that they waited for its slowest servers. | Slow machines. The hosts withheld over two cores on average from ten of the servers, and leaders changed 2,609 times. One generator without CPU time, and one region with three such servers, had 98% of the 6.9M errors. |

A server sent 156 MB/s in 22,500 packets/s, and forwarded 78,000 operations/s. Saturated, the cluster served 31M requests/s, which is 1.36 times the peak.
[`make bench-region`](region-benchmark.md) reproduces the slow machines on one host.

## One region, with scores and hedges

One region of 12 such servers ran its peak for 12 s, in the first run of [the table for slow machines](../docs/performance.md#slow-machines). The full size has not run again.

| | Requests: 3.83M/s |
| --- | --- |
| Time | Writes 44 / 256 ms; reads 37 / 262 ms. For the median generator, the p99 was 113 and 101 ms. |
| Limit | Two round trips at the 8.9 ms of the nodes' pings are 18 ms, so the medians are 2.4 and 2.1 times that. |
| A server's eight cores | 3.0 in the process, and 1.1 withheld by the host. In such runs about 2.2 are idle, and the tunnels and the kernel have the rest. |
| Why the last were last | The slowest generator lost 4.9 cores, and the slowest server 3.3. Two servers' worth of work was moved by penalties. |

## At 8% of that size, on one machine

The machine had 32 virtual CPUs and one disk. It ran three nodes of four cores, each in the
role of a machine, with the generator on the other 20. One run at 4de92270: 36M keys in 192 cells, then 1.84M requests/s of `control-plane.json` for 60 s of warm-up and 300 s. None of its 552M requests failed or got a wrong answer.

| | Load of the keys | Requests |
| --- | --- | --- |
| **Time** | 43.6 s | 300 s, which the workload fixes. A write took 6.3 ms and a read 3.1 ms, at the median. |
| **Limit** | 13 s, so the load took 3.3 times that | 6.5 ms and 4.6 ms for a program that only moves the messages, so the medians are at that reference |
| How it was counted | The leaders sent 4.7 GB to each follower. Three replicas must write that once, and three `dd` processes together wrote 1.05 GB/s. | `tests/networkfloor` at the same rate on the same cores, with a sync of each write on three servers. It polls every 1 ms, so it is no strict bound: one sync takes 0.14 ms. |
| **Half, 90% and the last** | The second node ended at 43.9 s, and the last at 44.2 s, which is also the 90% of three. The first ended at 43.7 s. | All nodes serve until the end. The slowest 1% took over 14.6 ms for a write, and 8.8 ms for a read. The slowest request took 97 ms. |
| **Computing**, as a share of the nodes' cores | 56% | 74% |
| **Sending** and receiving | 2% | 14% |
| **Disk**: in its code; idle with I/O pending | 1%; 7% | 2%; 5% |
| **Waiting** otherwise; taken by the host | 33%; 1.5% | 5%; 1% |
| For what | Commits: 86% of the time of the 120 slowest batches. A WAL sync took 3.1 ms, on a disk that was 63% busy. | Of the time of the 586 slowest requests, 48% preceded the proposal and 44% awaited the commit. A WAL sync took 0.8 ms, on a disk that was 86% busy. |
| **Why the last were last** | There is no tail: the nodes ended within 0.5 s, with 64 or 65 leaders each. | Garbage collections. One fell into 57% of the 30 seconds with the highest p99, into 9% of the others, and into all of the worst eight. The host also took twice as much CPU time in those 30. |

### Method

- A node has finished the load when `cutline_memory_bytes` reaches 99.9% of its final value, sampled every 0.25 s.
- `/proc/stat` gives the busy, idle and stolen time of each node's cores. Stacks from `perf record -e cpu-clock`, over 15 s of the load and 20 s of the requests, divide the busy time. Scheduling counts as computing, and is 2-3% of it.
- The stages are those of `cutline slow-requests`. The p99 of each second is from `bench --timeline`.
- `networkfloor` ran once for 10 s. Its p99 of 146 ms is no useful reference. At a quarter of the rate it had 10 ms.

### What stands in the way

No speed work followed, because release 0.5 only fixes bugs.

- **The load** writes 29 GB, or twice the limit, because each row goes to the WAL and then to the history. That alone is 28 s of this disk. The cores are idle for 40% of the time, so neither resource is used up, and batches wait for their commits.
- **The requests** keep the cores 89% busy, so each node needs less work for a higher rate. Their p99 misses the target of 10 ms through collections, as [earlier measurements](tail-causes.md) found. Those list what was tried.
- Three nodes on one disk show no slow machine and no distance.
