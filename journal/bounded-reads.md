# Reads with a staleness bound

**Problem.** A get of a key of another region took 72-82 ms even with a mirror in the reader's region. The mirror had the
row, and no way to prove how old it was.

## How a replica proves its age

| Option | Assumes | Result |
| --- | --- | --- |
| Compare the position of the replica with `now - D` | The offset between two regions is far below D. | Rejected without a build. The fault model permits offsets of seconds, and each second is a second of undetected staleness. An idle cell also uses up 1 s of D. |
| Let heartbeats carry the commit index | The delay of a heartbeat is bounded, and its sender still leads. | Rejected. A paused receiver, or a deposed leader, makes an old heartbeat look new. |
| Read leases | Clock rates, for linearizability too | Excluded by I2. |
| **Probe: note the local time, read the revision linearizably, and serve once it is applied** | The rate of one clock | Chosen. |

The probe is the existing `DESCRIBE_CELL`, so it needs no peer message, log entry or change of Raft, and a node of 14cca3b
answers it. Its result is a revision and not a log index, so elections, splits, merges, moves and epochs need no special case.

A probe that only reads start would make the first read of a mirror remote, and would leave a mirror without recent readers
useless in a partition. Each node therefore probes its mirrors once a second. Cells of the node's own region get no probe
until a read has a bound.

## Own writes

Sending the highest revision that the client has seen, as `after_revision` does, defeats the feature: a mirror is always
behind the last write to a local cell. The client keeps up to 512 key ranges with the revisions of its writes instead, and
joins the neighbours with the longest common prefix. It starts that with its first bounded read.

## Figures

`make bench-local-reads CPUS_PER_NODE=1 RATE=200000 DURATION=2`: six regions of three one-core nodes with the delays of
`workloads/regions.json`, on one machine that other work shared. The floor is one round trip to the node, plus one within
the region if another node has the mirror. A linearizable get always needs the second.

| One run | Linearizable, own region | Mirrored, bound of 2 s |
| --- | --- | --- |
| Get, p50 in each region, ms | 0.22 to 0.29 | 0.12 to 0.16 |
| p99, ms | 0.80 to 1.39 | 0.39 to 0.75 |
| CPU of the region for each get, idle work included, µs | 5.6, 3.1, 3.7, 3.0, 3.1, 3.2 | 5.1, 3.3, 2.7, 2.2, 3.1, 2.9 |
| Reads that needed the voters | | 2 of 2.4 million |
| Unary gRPC get; command, ms | 0.57; 18 | 0.33; 16 |
| List of 10 rows: Go, gRPC, command, ms | 0.29, 0.53, 18 | 0.16, 0.39, 18 |
| List of 10,000 rows, ms | 12, 14, 45 | 8, 13, 42 |

The last three rows are from the region that is 190 ms from the voters. There, a get right after an own put took 0.3 ms in the median,
and a whole round trip at worst, when the acknowledgement overtook the mirror. A cache of 10,000 rows loaded in 0.2 s and answered in
1 µs. Its age reached 0.56 s with 200 writes/s, and 1.46 s without writes.

A second run had the same p50 of gets, 2.5 to 5.0 µs against 2.9 to 5.5 µs, and one read that needed the voters. Its lists and commands took up to
40% longer with a bound, and up to 2.3 times as long without.

A get at `LatestCut()` took 83 to 194 ms. It confirms the cut with the root, so that it omits no published one. Making it local would withdraw that promise.

The main job, with 3 million keys at 1.84 million requests/s, used 117.4, 118.2 and 119.0 CPU seconds before the change, and 115.9, 113.7 and 118.8 after it.
Its write p99 was 42, 32 and 38 ms before, and 32, 149 and 48 ms after. The run with 149 ms had 22 CPU seconds of steal, and the others below 2.
The servers are nearly saturated there, so these runs would not show a difference of 1%.

## Wrong guesses

- **A page that spans cells can report their lowest revision.** Its rows are then at no single revision, and the checker cannot
  check an absent key. A page with a bound now ends with its cell.
- **A cache is current once its watch has passed the revision of a probe.** A transaction across cells is acknowledged while a
  cell has only prepared it, and commits above that cell's revision. A replica sees the lock, but a cache does not.
  `DESCRIBE_CELL` now names the oldest prepare, and such a probe counts only with the revision of a later one.
- **A split can leave the revision unchanged.** It cannot, so a mutation that ignored the keys of a proof survived its
  scenario.
- **The keys of a proof protect the first entries of a recovery.** The source raises its revision before it repeats a missed split. A list with
  only `min_revision` has no proof, and returned outdated rows of the child when a test preempted the source between those entries. Proofs
  now name no keys. A recovered replica compares its range with the directory instead, under the lock of the evaluation.
- **A revoked lease counts as a write to all keys.** Each released lock would then have made all reads remote for a second, and refused them in a partition.
- A mutation that dated a proof by its result survived under load, because the suspended mirror lacked the revision of that probe anyway. It needs an idle cell.

## The exact rules of revisions and caches

- **The revision.** A get, and each page of a list, is the exact state at one revision. That is `complete_revision` in
  JSON, `client.ReportPageRevision` in Go, and `revision` in gRPC. A page ends with its cell, so it can be empty.
  The minimum for the next read is the highest revision of the pages, which `client.ReportRevision` stores.
- **Own writes.** A Go client adds the revisions of its acknowledged writes to the keys that it reads. Its writes to
  other prefixes do not make its reads remote, except those before its first bounded read. `RevokeLease` counts as a
  write to the keys that the same client has attached to that lease. With the command or gRPC, pass the revision of the
  write as the minimum.
  A read right after such a write can take a round trip to the voters.
- **A minimum from another cell** makes an idle cell commit an empty entry. One that is over 5 s ahead is invalid.
- **Transactions.** A read waits for a [transaction across cells](../docs/transactions.md#across-groups-and-cells) that has
  locked its key. Two reads, or two pages, can hold a part of one. Use a snapshot or a cache for whole ones.
- `MaxStaleness` is 5 s by default and at least 3 s, because the age of a healthy cache can reach about 2.5 s. An
  [offset](../docs/fault-model.md#clocks) between the clocks of its regions adds to the age. Below 5 s, a cache therefore has its idle cells
  advanced up to four times a second, which leaves room for an offset of 1 s.
  Transactions across regions that contend for its keys can raise the age above 3 s.
- It probes each of its cells 16 times in `MaxStaleness`, and at least once a second. Each probe costs a unit of a [rate limit](../docs/security.md#rate-limits), separately from other calls.
  A lower limit [raises the age](../docs/known-issues.md).
