# The peak on separate machines

## Questions

One machine cannot answer these, because its loopback has no cost per packet, no tunnels and no slow host.

1. Does one region of 12 eight-core servers carry 3.83M requests/s on 150M keys without an error, at a write p99 of 80 ms? What limits its saturated rate?
2. Do six such regions carry the full peak for 5 minutes, and then a silent server, a dead root leader and a partition?
3. Do cuts continue on about 1,000 one-core machines with readers in every region, now that they are [pushed](pushed-cuts.md)? 108 local nodes showed no stop, but neither had 54 machines before the run that failed.
4. Does the peak pass with [spaced frames and direct routes](cost-of-packets.md), bases at the floor and a standby source of cuts? One region lacks the remote requests and the root across regions.
5. Which errors of the peak remain with 12 cheaper generators for each region, and [less pinned history](pinned-space.md)? Only the full run has hosts that are this contended, and the full disks took six minutes.
6. Do the longer intervals and fewer pings of small machines keep the lag below 600 ms on about 1,000 of them, beside readers and a straggler? A simulation counts messages, but not their cost on one core.
7. Does the lag of the peak fall below 500 ms without [the stall of concurrent pins](bugs/concurrent-pins-stall-cuts.md), and does it survive a dead root leader and the other faults? If so, do 120 servers carry twice the peak?
8. One run met the error target, and the next nearly met the lag target. Does a single run meet both, with 18 generators for each region, so that one with half of its CPU time keeps up?

All runs used TLS and a retention of 2 minutes. [Performance](../docs/performance.md#many-machines) has the main figures; this file has every run. *Steal* is in cores of a server's eight.

## One region

At 7d912d38, with eight generators, a server had 0.2 to 4.2 cores of steal, and three had over 3.4. No request failed, but the write p99 was 467 ms.
A generator needed 2 cores at 480,000 requests/s, with a send delay p99 of 5 ms. A server sent 100-330 MB/s, and its tunnels took about 1.3 cores when saturated.

Leaders moved 128 times for a slow link, towards nearly every peer, and the slowest server copied 52 cells again. Waking the loops of shared connections took 7% of the CPU time, which
[e2aefcd0](frame-budget.md#wake-ups-of-the-peer-loops) addresses.

At 78f1b917, on quieter hosts, the write p99 was 124 ms. [Packets, bytes and wake-ups](cost-of-packets.md) has the variants of that run and of one before it.

## Six regions

**Only run 7 met the error target.** No answer was wrong.

| Run | Commit | Generators | Mean steal | Million writes; reads/s | Errors | Late scans | Cut lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 68a1f89d | 36 | 0.76 | 2.73; 18.4 | 7.9% | 0 | 1,454 |
| 2, with faults, 150 s | The same cluster | 36 | | | Not merged | | |
| 3 | The same cluster | 72 | 0.69 | 2.13; 19.2 | 6.9% | 111 | Over 10 s |
| 4 | 23fd6cab, new machines | 60 | 1.43 | 2.56; 17.3 | 12.9% | 4 | 2,302 |
| 5 | 91c948f2, new machines | 48 | 1.18 | 2.95; 19.8 | 0.88% | 3 | 1,032 |
| 6, with faults, 45 s | The same cluster | 48 | | 2.84; 19.7 | 1.7% | 0 | 4,043 |
| 7 | 7a56d92b, new machines | 72 | 0.30 | 2.99; 20.0 | **0.0087%** | 0 | 2,202 |
| 8, with faults, 115 s | The same cluster | 72 | | 2.98; 19.9 | 0.57% | 157 | Infinite in the partition |
| 9 | 948cab8c, new machines | 72 | 0.75 | 2.99; 20.0 | 0.11% | 8 | 1,605 |
| 10, with faults, 35 s | The same cluster | 72 | | 2.99; 20.0 | None | 0 | 1,672 |
| 11, 240 s | 02c40737, older processors | 108 | 0.63 | 2.97; 19.9 | 0.39% | Unknown | Unknown |

**Run 1.** Six generators for each region were a wrong guess, made from their 2 cores in one region. Seven of them collapsed, and had 99% of the errors.
[A stall sustained itself](generator-loops.md#a-stall-that-sustained-itself), which f2cdee18 fixes. Eighteen generators had 30 to 66 errors each in 191M requests, at a write p99 of 185-314 ms.
Those errors came from one stall of 15 s, in which several cells proposed writes and applied none. Most of them were in the region with two servers at 2.7 and 3.4 cores of steal.
We infer that both followers of those cells were slow; moving the leader cannot help then. Leaders changed about 2,600 times.

**Run 2.** Nine generators collapsed again. These figures are from three that did not, one in each affected region.

| Fault | Result |
| --- | --- |
| A silent server for 20 s | No error in the sampled seconds. The p99 of its region rose from about 200 to 376 ms. |
| The root leader killed | A new leader within a second, and no error in the sampled seconds |
| A region cut off for 60 s | It served its local load at a p99 of 94-180 ms. About 3.4% of its requests failed, which is their remote share. |

**Run 3** began a minute after the killed server had returned, with 5-8 GB free on each disk. It refused about 2% of the requests from its start, which was not traced.
After three minutes the disks of 24 GB filled, and half of all errors were `NO_SPACE`. Two root leaders gave up because a lookup of the next floor had taken 5 and 7 s.
[The schedule of bases and one pin](bases-at-the-floor.md) suffice to fill them.

**Run 4** had the generator's fix, but also twice the steal and some older processors. The servers refused about a tenth of the load throughout, and several generators were
over 2 s late. It cannot separate the machines from the commits between it and run 1. `cutline verify` failed, because a node had no replica of a cell any more.

**Run 5** had [spaced frames and direct routes](cost-of-packets.md). Its 61M errors of 6.9 billion requests had three causes.

| Errors | Where | Cause |
| --- | --- | --- |
| 34M not sent, and most of 9M timeouts | 16 generators, mostly while they had 3 or more cores of steal | Eight generators for each region were again too few. With direct routes and scans, each used 3 cores on five pacers. |
| 14M refused as overloaded | 12M in one region | One of its servers had 5-6 cores of steal for four minutes, and another 3-4 for half of the run. |
| 4M without space | One region, in the last seconds | History grew from 8 to about 20 GB on each server, and filled two disks. |

Three generators of a region without those causes had 0.002% errors, at a write p99 of 216-225 ms. `cutline verify` found 225M rows equal on all replicas. `cutline check` found no violation,
but was inconclusive, because the cluster did not become healthy within two minutes. Leaders moved 165 times for a slow link, against 502 in run 4.

**Run 6** began with those two disks full. The region was not cut off, because the run could no longer pass.

| Fault | Result |
| --- | --- |
| A silent server for 15 s | Two sampled generators of its region failed up to 4% and 9% of their requests until it resumed, mostly as overloaded. Their errors began 7 s before the pause, so another server was probably slow too. This was not traced. |
| The root leader killed | A new leader after 0.3 s |

**Run 7** had [cheaper generators](generator-loops.md) and [less pinned history](pinned-space.md); every disk kept over 8 GB free. All 602,543 errors fell into 13 s, in which one generator had up to 5.4 cores of steal.
It and two others shed requests after missed pings, which [they no longer do](bypassed-nodes.md). [Concurrent pins](bugs/concurrent-pins-stall-cuts.md) set the lag. `cutline check` had no violation, but one successful feed too few.

**Run 8.** A server that was silent for 15 s cost 2,466 errors, and a killed one 9,125. The kill missed the root leader, which had moved. During the partition of a region, about 259,000 requests failed each second,
and the p99 of the others was 90-200 ms after the first seconds. The scan of all policies failed, because it could not get its cut; we infer the same stall of the root. The `check` of this run was not awaited.

**Run 9** had the fixes for pins and for [slow nodes](bypassed-nodes.md). 71 generators had 309 errors together, no late scan, and a lag p99 of 364, 439, 442, 474, 502 and 514 ms by region. `cutline check` passed.
The other generator had 3-4 cores of steal for most of the run, and 7.7M errors. It failed over half of its requests for 30 s, at twice its usual user time, although its steal had fallen to 2.6 cores.
Its clients missed pings on many connections, and each such failure costs a handshake and repeated requests. We infer that this sustained the stall. A local generator on two CPUs, without TLS, recovered by itself.

**Run 10** had a server that was silent for 12 s and a killed root leader, and no error. The root had a new leader after 0.5 s. The longest write outage of a generator was between 1.1 and 2.7 s.

**Run 11** had 18 generators for each region, and none of them fell behind by itself. Its allotted machine time ran out a minute before its end, so only the progress logs remain. Two servers of one zone had 4-5 cores of steal for over a minute,
and their region failed 21M requests. The loop delay of its other nodes rose too, to as much as 220 ms. The slow nodes then no longer exceeded four times the median, and **took their work back**.

[Machines that lack CPU time](cpu-shortage.md) has the changes that followed runs 9 to 11.

## One-core machines

Only 500 machines were available, so **1,000 remain unproven**. 486 servers in six regions ran f2cdee18 with 2,400 cells and 4,800 writes/s.

| Readers | Cut lag p99 by writer region, ms | Errors |
| --- | --- | --- |
| The lag samples only, 30 s | 415-502 | None |
| Also one `cutline check` in each region, 80 s | 1,985-4,297, at a median of 630-715 | 11 of 380,000 |

Cuts never stopped: the highest lag was 5.3 s. All six checks passed. Afterwards, five of the seven nodes with a root replica were reported as saturated or slow. The checks also create pins,
split cells and declare prefixes, so their effect is not that of reads alone. A straggler was not tested.

A second request for 996 machines was refused too. 486 servers then ran `control-plane.json` with 2.4M keys at 36,800 requests/s, which has the same writes and adds reads and scans.

| Build | Readers and faults | Cut lag p99 by writer region, ms | Errors |
| --- | --- | --- | --- |
| 5828c592 | The lag samples only, 30 s | 2,175 in the first region | None there |
| | Six checks, 60 s | 2,183-2,789 | None |
| With the two changes below | 120 feeds on different nodes for 110 s; two nodes paused for 40 s, which stopped their common cells | **404-528** | 2,396, of which 2,307 in the region of those cells |
| | Six checks, 60 s | 854-952 | None, and one late scan |

In the first build the root had 11 leaders in two minutes. Its own work made each leader's node count as saturated, at a loop delay of 10-30 ms. The leader then asked all 80 nodes of a region
for a better one, and its loop delay reached 190 ms; we infer that their TLS handshakes were the cause. Cuts stalled for 2.2 s.

- A check now asks eight candidates, and the next check the following eight.
- A saturated node gives up the root only at the full penalty, and from a delay of 50 ms. The measured build got that by withholding the last step of the penalty from cells too. The final code exempts only groups that span regions.

The root then kept its leader until the checks ran. The samples of the last two runs were lost, so **the lag that the straggler added is not known**, only that the whole run stayed below 600 ms.
