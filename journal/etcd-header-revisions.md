# Header revisions of the etcd API

## The problem

A header had the revision of the cells that the call read, and an idle cell raises that only once a second. In etcd, a header covers
every write that was acknowledged before the call, and clients depend on it:

- With `a` and `z` in different cells, a get of `a` had a lower header than the put of `z` before it.
- kube-apiserver 1.34.3 omitted an object that it had just created from 120 of 300 consistent LISTs, after a split at
  `/registry/configmaps/m`. The creations alternated between namespaces on both sides of the split.
- A get, a watch or a native as-of read of a future revision advanced its cell by up to a second. A watch of another cell from
  the next header then missed that second of writes.

## Options

Only the last one was built and measured.

| Option | Assessment |
| --- | --- |
| Put the node's time in the header, and read as before | A write in progress can later appear below that header, so a watch from it misses the write. |
| Return the highest revision that the node has seen | It omits writes through other nodes, and native writes. |
| Ask all cells, or all nodes, for their revision | It needs no clock, but each get would wait for the furthest region, and fail with it (I8). |
| Use the latest cut | It needs the root, and lags behind acknowledged writes. |
| Wait out a fixed bound on the clock offset | Cluster time tolerates 100 ms on each side of the median, so each call would take 200 ms or more. |
| Advance the cell to the latest measured clock, and wait out the measured offset | Chosen. |

## The design

1. A call takes the *current revision* from the clock that is furthest ahead.
2. A write sends it as `after_revision`. A read first advances its cell to it. A node has one advance in progress for each cell, and
   all reads that arrive meanwhile share the next one. The read checks the revision of its result, because after a split the shared
   advance may have gone to the other part. A range over several cells sends its own advances.
3. The response waits until the clock that is furthest behind has passed its revision. Native writes therefore need no change.
4. An advance waits until some clock has reached its revision, so no reader moves a cell into the future.

**The offset.** A pong bounds the peer's clock from both sides, and the bounds of successive pongs are intersected. At first only the offset that
they prove counted, so that no call waited with equal clocks. A client with a faster path than the nodes could observe the rest, so
[every possible offset now counts](bugs/etcd-header-omits-write-to-other-cell.md).

Nodes ping only the peers that they use. A node that serves etcd calls therefore also pings one further node on each tick. The first
two versions of the test passed without those pings, because measurements from the restarts were still valid; it now waits until they expire.

An offset above 500 ms was ignored at first, which [gave wrong headers](bugs/etcd-header-omits-write-to-other-cell.md).

**From etcd's source (3.7.4).** A range at a past revision, and the `created` response of any watch, have the current revision in their
header, so they now do here. etcd also puts the current revision on the events of a watch that is catching up. Cutline keeps the
revision through which it has sent all events, because a client that resumes from that header then loses nothing.

## Cost

Three nodes on one machine of 32 cores, 20,000 keys, `clientv3`, 3 s per run. Six pairs of runs alternated between commit 77307aa and its
parent. The machine was shared, with a load average between about 35 and 235, so the figures are noisy: one binary varies by a factor
of 4. No run had an error or a wrong answer.

| Load | Unit | Before | After |
| --- | --- | --- | --- |
| One get at a time | p50, ms | 0.73, 0.82, 0.56, 0.72, 0.79, 0.94 | 2.06, 2.53, 2.82, 2.79, 2.26, 1.91 |
| One put at a time | p50, ms | 2.18, 2.27, 2.06, 2.35, 1.68, 1.86 | 1.82, 2.90, 2.40, 1.91, 1.96, 1.66 |
| `read-mostly.json`, 1,024 in flight | 1,000/s | 50, 47, 37, 66, 125, 123 | 56, 23, 24, 95, 86, 66 |
| Puts, 1,024 in flight | 1,000/s | 54, 38, 28, 71, 128, 135 | 63, 29, 26, 84, 100, 119 |
| Native `read-mostly.json`, 1,024 in flight | 1,000/s | 149, 94, 76, 213, 208, 275 | 165, 81, 77, 140, 296, 311 |

- A linearizable get now takes about as long as a put, which is three times its earlier latency.
- The median ratio of a pair is 0.66 for read-mostly, 0.91 for puts and 1.06 for the native API. Only the first is likely to be more than noise.
- Rule 4 came after these runs. It replaces one comparison of each native write by another.
- kube-apiserver omitted 0 of 300 objects. The median time of its LIST rose from 12 ms to 94 ms, in one run each. The current revision
  now always exceeds that of its watch cache, so each LIST probably waits for the apiserver's next periodic progress request.

Not built: closing a revision in the quorum round of a read, without a log entry. It would save the fsync, but the next leader would
have to learn that revision from the voters' memory.

## Tests

`comparison/etcd_api_revisions_test.go` checks the order with `clientv3`, also during kills and splits. Processes on one machine share a
clock, so offsets are tested in parts: their measurement in `simulation.TestTimeBoundsCoverClocksOfAllRegions`, and their use in
`etcdapi.TestHeadersAreOrderedWithNativeWritesDespiteClockOffsets`.
