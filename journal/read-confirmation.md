# The cost of a read on a client loop

## Problem

At 1.84M requests/s on three nodes of 4 cores with 192 cells, the two client loops of each node were saturated. A turn has one to three reads for each
cell, so nothing amortized the work per cell: two queues, four map lookups, a callback and a quorum check. `perf annotate` showed that
nearly all of that time was cache and TLB misses on scattered objects, and little of it the encoding of probes.

## Options for confirmation

| Option | Outcome |
| --- | --- |
| A reply is a position in the peer's stream of changes, with the cells that have changed | Not built. Nearly every cell commits within a round, so the reply would hardly shrink. After the changes below, all handling of probes and replies is 93 ns of a request, or 1.6% of a node. That bounds the gain, and the old messages would have to stay for upgrades and for polls of terms. |
| A reply only says that no term has changed, and the follower's last index is the read index | Wrong: the leader and the other follower can commit an entry that this one has not received. It is right only if the reply follows the appends on their stream, and so waits for two consensus loops. Not built. |
| The same messages, with one queue for all cells, watermarks for each cell, and one version number for all terms, memberships and admissions of a node | Chosen. It needs no feature level. |

The version number adds one ordering rule: it rises before the node sends anything that follows from the change. `testdata/reads/status_version.txt` fails without
either increment, and if the responder ignores the number. 200 seeds of the random simulation do not catch that last fault, so it is not in `tests/mutation`.

## All changes together

Nanoseconds per request on the client loops, from one profile of 3 s for each column. Both builds are dd8b9706, one with these changes reverted. The machine was
shared, and the same code varied by 30% between minutes.

| Step | Main job, before | After | Saturated read-mostly, before | After |
| --- | --- | --- | --- | --- |
| Decoding | 110 | 70 | 117 | 77 |
| Routing and starting a call, writes included | 388 | 307 | 316 | 301 |
| Queueing and confirming reads, on both nodes | 483 | 227 | 201 | 136 |
| Evaluating reads and encoding their results | 803 | 629 | 529 | 507 |
| Writing responses | 397 | 768 | 86 | 73 |

In the main job, shorter turns spend most of the saving on more and smaller responses. Three alternating runs of the two builds, with 3M keys for 6 s and with
1M keys for 4 s, on another shared machine:

| | Before | After |
| --- | --- | --- |
| Main job at 1.84M/s, read p50, ms | 42.6, 14.0, 21.9 | 12.5, 8.1, 9.8 |
| Read p99 | 168, 52, 90 | 35, 31, 40 |
| Write p99 | 193, 60, 98 | 51, 46, 54 |
| Steal, CPU seconds | 30.3, 1.5, 3.9 | 7.4, 2.7, 6.5 |
| Saturated read-mostly, M requests/s | 3.40, 3.59, 3.70 | 3.54, 3.46, 3.63 |

## Each change

Single profiles, in nanoseconds per request, unless a benchmark is named.

| Commit | Change | Effect |
| --- | --- | --- |
| 7cb52e2f | One queue, and watermarks for each cell | Confirmation in the main job: 375 to 270 |
| eb6b2a86 | The usual field is decoded in one call | `BenchmarkDecodeGet`: 68 to 44 |
| eb6b2a86 | Results are encoded forward | `BenchmarkAppendResultOfGet`: 76 to 62 |
| fdbe93a0 | Sixteen range searches in lockstep | `BenchmarkFindRange`: 46 to 32 for 96 cells, and 86 to 54 for 2,400 |
| 40ca3a51 | The version number, and routing a whole request at once | Read-mostly: 4.26M to 4.54M requests/s, which is within the noise |
| 9fbcf3d4 | Evaluation in the order of arrival instead of by cell | Main job: 627 to 624. Read-mostly: 384 to 356, but the consensus loop spins two to three times as long for cell locks |
| 9fbcf3d4 | A local get skips the general start of a call | Not measured alone |
| 1d5d7e13 | Calls take the lowest free index of an array; prefetches are issued in batches | Starting a call in read-mostly: 351 to 277, while decoding, which did not change, went from 77 to 67 |
| dd8b9706 | A get uses the record ID that its prefetch has found | The lookup: 67 to 39 |
| dd8b9706 | A pass ends at the last answered round | Not distinguishable from the noise |
| After dd8b9706 | A large task is sorted by cell again | Evaluation in read-mostly, three runs: 526, 513, 481 to 532, 499, 443. Spinning: 0.022 to 0.007 cores. Throughput within the noise: 2.56, 2.89, 2.99 to 2.26, 2.84, 3.15M |

## Roofline

A get needs three dependent memory accesses: the hash slot, the location and the record. In a batch each takes 20-30 ns. Decoding, routing, hashing and encoding
take about 160 ns with all data in the cache. That is about 250 ns, against 1,000 to 1,200 for the first four steps above. No single function has much of the rest: it is
misses on calls, sessions and the headers of cells, and the 13% of requests that are writes. The next step would be a get without a call, which
[one-call-path.md](one-call-path.md) removed for simplicity. The profile suggests about 120 ns.

A pass also revisits the reads of a stalled cell. With 16,384 of them, it takes 0.1 ms.

## Wrong guesses

- A varint encoder without branches was no faster than the generated one: 79 against 77 ns. Only the case of exactly eight bytes gains.
- Two prefetches waited for the miss that they should hide. Taking the address of a field loads the first cache line of its struct, as a check for nil.
- The index of a pooled call was first stored after it, in a cache line that nothing had loaded. That cost 45 ns per request.
- A record ID was assumed to name a live record whenever it is in range. A deleted record's ID kept its location, which the model test of the table found.
