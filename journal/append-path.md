# An append path beside the Raft library

## Problem

With 192 cells and 240,000 writes/s, a cell gets one write every 0.8 ms, so an entry that waits for no timer holds one or two. etcd's Raft
library costs about 4 µs and 2 KB for each entry and replica. That is half of the one consensus loop of a four-core node, before it applies anything.

## Options

1. **Fewer, larger entries.** A window of uncommitted entries makes them grow with the load ([write-batching.md](write-batching.md)). The library rows
   below include that window. It cannot do enough, because an entry of eight writes takes 6 ms to collect.
2. **A Raft implementation of our own.** It was not built. Elections and joint consensus are where the library's maturity counts, and they cost nothing.
3. **A steady state in front of the library** (ac4a1b5; its parent has the library alone). Package `raftnode` handles proposals, appends that continue the
   log, and acknowledgements. Before any other input it replays them to the library as one batch, and discards the library's output.

The first idea for the third option was to append to the library's storage behind its back. Its source rules that out: the library remembers where its unstable
log begins, and panics at the next append. A replay needs only the public API. It also makes the library compute each commit index a second time, so a node compares
the two in production.

## Measurements

`go test ./internal/consensus/raftnode -bench Entry` replicates and commits one entry of 300 bytes on three replicas, without I/O or a state machine.

| Path | µs per entry, three runs | Allocated bytes |
| --- | --- | --- |
| Library | 12.2, 13.0, 13.5 | 6,186 |
| Steady state | 0.85, 0.80, 0.77 | 193 |

The whole system ran on a dedicated machine with three pinned nodes of 4 cores and 3M keys, at about 3ec955f. A temporary switch kept `enterSteadyState` from running, on the same
cluster. Each run had 2 s of warm-up and 5 s of measurement. These are all runs without steal time, as write p50 / p99 in ms.

| Path | 96 cells, 920,000 requests/s | 192 cells, 1,840,000 requests/s |
| --- | --- | --- |
| Library | 4.6 / 18.7 | 24 / 75; then overload, with 175,000 failed requests |
| Steady state | 3.7 / 7.2 | 15 / 37; 17 / 61 |

While the host withheld 2 to 6 CPUs, the first load had a p99 of 102 and 114 ms with the library, and of 23 and 56 ms with the steady state. In all these runs the library
path copies each received entry to the heap, because receive buffers are reused.

The steady state was kept. It does not reach a p99 of 10 ms at the second load, but without it that load cannot be sustained.

## Details that mattered

- **A lost follower must not end it.** Capacity would otherwise fall exactly when a node has failed. A follower that the library has paused is skipped.
- **The library counts a replay as one message in flight.** The steady state therefore leaves a follower with 256 unacknowledged entries to the library.
- **The library must never drop a replayed proposal.** Its limit on uncommitted bytes is off, and `Node.Propose` has the same limit instead.
- **Entry data lives in recycled chunks, one list for each log.** Chunks that all logs share would let one lagging cell retain the memory of all others.
  A replica can apply and compact an entry before its own disk has it, so a chunk is reused only after a later WAL batch is durable.

A node now allocates 19 MB/s at 700,000 requests/s. The library has about 5 MB/s of that, mostly for its own copy of the entry headers in each replay.

## Tests

Twelve faults were injected into `raftnode`, one at a time. The differential test found eight. Three needed the tests of single rules: the commit of an earlier term, a
previous entry with another term, and a commit index beyond the log. No test found the last, a truncation that overwrites the entries of an unsent message, so it got its own.
