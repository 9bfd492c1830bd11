# Slow nodes on the path of a cut

## Problem

The cut lag p99 of [the peak](peak-on-machines.md) was 1.5 to 2.3 s, against a target of 500 ms. The first guess was a stalled root. The results of the single generators show two causes.

| Run | Observation | Inference |
| --- | --- | --- |
| 1 | Two generators had a p99 of 406-409 ms and a maximum of 921 ms. Most others had 1.4 s and 4 s. Each reads cuts from other nodes. | Cuts never stalled. They were late on the way down, where a source is replaced only after 1.25 s of silence. |
| 4 | Each of the 26 generators that we examined had 1.8-2.2 s. | The cause was common to all readers, as a slow root replica is. |

## Options

| Option | Result |
| --- | --- |
| **A standby source,** asked every 50 ms | With 100 ms for each task of a source, the simulated lag falls from 1,450 ms to below 150 ms. It costs a node 20 calls/s, and needs no detection of slowness. |
| The replica of another region as the standby of a region | Not built. A node could then wait for a cut that `cut latest` does not yet return in its region. |
| **Root replicas leave slow nodes** | In the simulation, the leader and a follower each move within 30 s. The gain in lag was not measured. A backoff covers a replica that saturates any node. |
| The root's leadership leaves a saturated node | Not built. Its successor is in a worse region, and the slow node would still serve its own. |
| **Each cut is encoded once** for its concurrent readers | No visible gain: the encoding took 0.42 s in 10 s on a root node of 24 before, and 0.17 s in 7 s on one of 81 afterwards. The runs are not comparable. |

## Beside `cutline check`

The 4.3 s of 486 one-core machines did not reproduce on one machine. Each row is one run with 2,400 cells.

| Cluster | Checks | Cut lag p99, ms | Cores of the root leader; of its regional replica; of others |
| --- | --- | --- | --- |
| Six regions of 4, before these changes | 6 | 591 | 0.60; 0.73; 0.46-0.69 |
| One region of 81, with the standby source | 1 | 51 | 0.38; 0.30; 0.11-0.19 |

A root node thus has two to three times the load of the others, and saturates first on slower machines. Its profile is flat. Writes to sockets take a quarter of the leader's
time. Encoding cuts, and decoding them for its own window, take 5% and 6%.

## Small scans

A fast client now sends a small scan straight to a replica. `make bench-cut-scaling`, every run of 3 s, in thousands per second. Its clients now know all nodes, in both variants.

| Nodes | Routes | At a cut | At the latest | At a time |
| --- | --- | --- | --- | --- |
| 3 | Unused | 22.3, 19.5, 19.6 | 16.1, 16.6, 14.3 | 20.6, 15.7, 16.7 |
| 12 | No | 17.0 | 8.0 | 9.3 |
| 12 | Yes | 18.5, 14.6 | 11.8, 11.7 | 16.1, 18.3 |

**They still do not grow with the nodes.** Blocking gets at a cut do: 174,000-192,000/s on three nodes, and 321,000-386,000/s on twelve.
The limit is still the throttle, which protects the concurrent writes. A sampled node had waiting pages for 27-84% of each second, at 4-9 MB/s, and used 0.6-0.8 cores.
