# Equal loops, and the idle core of a small node

## Problem

Saturated, a four-core node served 0.6 of the rate per core of a one-core node. It had one consensus loop and two client loops, and its fourth core was 40-50% idle.
With one client per connection, its client loops were saturated at a quarter of the main job's rate.

Commit 9776e106 has all layouts behind the switches `both`, `consensus`, `client`, `pin` and `confine` ([method](frame-budget.md#measurements)); 730c9108 removes them.
Runs used three nodes and `control-plane.json` without scans, with 16 cells per core, and lasted 2-8 s. **Both machines were noisy.** *Steal* is in CPUs.

## Layouts on four cores

| Shared machine, steal 0-1.1, one run | 1 consensus, 2 client | **1 consensus, 3 client** | 4 with both roles |
| --- | --- | --- | --- |
| 1,380,000/s: write; read p50, ms | 9.3; 5.7 | 9.1; 3.4 | 10.5; 6.2 |
| 460,000/s, one client per connection: write p50 / p99, ms | 7.8 / 29 | 4.3 / 17 | 4.4 / 15 |
| Saturated, thousands/s per core | 199 | 207 | 218 |

| Second machine, one run | 1 consensus, 2 client | **1 consensus, 3 client** | 4 with both roles | 3 with both roles |
| --- | --- | --- | --- | --- |
| 1,840,000/s: write p50 / p99, ms | 14.6 / 32 | 11.8 / 24 | 12.5 / 27 | 15.4 / 29 |
| The same, reads | 7.4 / 21 | 4.9 / 15 | 7.1 / 20 | 9.0 / 22 |
| Saturated, thousands/s per core (steal) | 166 (3.7) | 200 (3.3) | 199 (0.8) | 178 (2.7) |

The latency rows of the second table had no steal, except 1.0 in the last column. Its second column also had a frame budget, and its last one confinement.

Three alternating pairs met 8-14 CPUs of steal. The third client loop changed the saturated rate from 109, 96 and 127 to 132, 109 and 118 thousand per core, and that of
`write-only.json` from 39, 38 and 49 to 41, 34 and 47. At 1,840,000/s the generator fell seconds behind with both layouts, and most requests failed.

With both roles, each step of a write waits for a turn that also serves clients, and each read for a turn that also applies. That gains at most 5% at saturation, and has the higher
read latency. So the roles stay, and nodes of three to five cores get one more client loop. Only four cores were measured.

On two cores, equal loops saturated at 261,000 per core against 239,000, with a write p50 / p99 of 8.0 / 22 ms against 7.2 / 17 at 920,000/s. On eight cores they reached
97,000 against 92,000, but the generator had only eight CPUs and the nodes were partly idle. That compares nothing, so larger nodes keep their layout.

## Why one-core nodes seem more efficient

- **Idle cores.** In one series, one-core nodes served 263,000/s with 0.9 cores, and four-core nodes 189,000 per core with 3.0. Per used core the ratio is 0.86, and the profiles have the same shape.
- **The machine.** Three one-core nodes leave most of the host idle. One such cluster served 275,000 per core. Four independent ones at once, on the twelve CPUs of three four-core nodes,
  served 153,000, 158,000, 201,000 and 255,000. They share no memory, and their mean is below that of four-core nodes. Their generators competed with other work and the nodes
  used only 0.8-1.0 cores, so this overstates the effect; per used core the mean is about 215,000. Shared caches and hyperthreads are the likely cause. The comparison needs a quiet machine.

## Confining the other threads

A pinned loop loses 7-14% of its time to threads of its own node, and the WAL thread waits behind loops. Commit 6d51aa1f confines all other threads to the CPUs without a loop, while those
have idle time. With two client loops at 1,380,000/s, that lowered the median from 5.2 to 4.1 ms in one run, and from 6.7 to 5.6 in another, beside which three client loops had 3.8.
Confining only flushes, merges and scans gave 4.7 in the first run.

The only run on eight cores was invalid, because its generator fell behind. Nodes with several spare CPUs therefore confine nothing.

## The overflow loop

Both designs need the same core. We first chose the third client loop, pinned, and removed the confinement (5bc9d8ab). That was wrong for the main job: once reads had become cheaper,
writes were clearly faster with the spare core left to the WAL and the flushes. The third loop now gets connections only when the others have 96 each, and counts among the confined threads.
That threshold was not varied.

Write p50 / p99 in ms on the shared machine, with 0.1-3.6 CPUs of steal.

| Design | 1,840,000/s | 460,000/s, one client per connection | 920,000/s, the same | Saturated, thousands/s per core |
| --- | --- | --- | --- | --- |
| Three pinned client loops | 11.1 / 37, 13.6 / 52, 12.6 / 43, 10.1 / 36 | 3.5 / 9.7 | 14.1 / 37 | 293 |
| Two, and confinement | 5.5 / 25, 9.8 / 22, 14.4 / 44 | | | |
| **Two, confinement and an overflow loop** | 6.2 / 29 | 4.6 / 18 | 10.2 / 33 | 295 |

One-core nodes saturated at 372,000 in the series of the last row, a ratio of 0.79.

An overflow loop without connections gets only unary calls, and so shares its Go processor from the first one on. At first, that ended the pinning of all loops for good.

## Bursts while threads are confined

Three nodes of four cores served 700,000 requests/s of the main job with TLS. Each burst began while the threads were confined, and ended the confinement within 1.5 s.
The table has the p99 of the main job in the worst second of a burst, in ms, from three alternating runs on a quiet machine. No request of the main job failed.

| Burst | dceeeacf | Confinement |
| --- | --- | --- |
| TLS handshakes of 192 clients | 94, 39, 28 | 139, 119, 131 |
| Unary gets of 192 callers | 13, 15, 8 | 13, 22, 9 |
| The same with etcd | 16, 14, 11 | 14, 25, 12 |
| Three full scans | 18, 14, 11 | 20, 16, 9 |
| 8,000 outstanding writes | 82, 45, 39 | 51, 39, 51 |

Handshakes are the cost of confinement: until a whole sample shows the spare CPU busy, they share it with the WAL. A shorter sample would probably also react to single flushes, and was not tried.

## What remains

The p99 of the main job is not near 10 ms in any of these runs. Flushes still run on threads of their own, and requests are not routed to the loop that owns their cell.
A connection stays on the overflow loop until it closes.
