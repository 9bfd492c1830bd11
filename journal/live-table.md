# The live table

## Problem

A node holds about 10M keys in 400 cells. The targets were 0.7 µs per get or put, at most 1.35 times the key and
value bytes in memory, no growth under churn, and no large resize on an event loop.

## Choice

- **Dense size classes.** Removing a record moves the last record of its class into the hole, so only the last slab of a
  class has free space and emptied slabs return to the Go heap. Free lists were rejected without measuring: after a shift in
  value sizes they leave every slab partly used. The price is a location table, because records move.
- **Extendible hashing** over 4 KiB segments (`internal/hashindex`). An insert rehashes at most 415 slots.
- **A B+ tree of record IDs.** Leaves hold no key bytes, and overwrites never touch the tree.

## Measurements

`go test ./internal/table -bench Node`: 400 tables of 25,000 keys, 45-byte keys, values of 100-300 bytes, uniformly random
keys, on a shared AMD EPYC virtual machine without huge pages. Times include building the key. Ranges cover all runs.

| Operation | One at a time | Prefetched, 4 keys | Prefetched, 32 keys |
| --- | --- | --- | --- |
| Get, with a copy of the value | 3.5-3.9 µs | 1.1-1.2 µs | 0.89 µs |
| Put that usually changes the size class | 4.6-6.1 µs | 2.5-2.8 µs | 2.5-2.6 µs |
| Insert, then delete | 11-14 µs | | |
| List of 20 rows | 17-21 µs | | |
| Ascending load, per key | 0.5-2.1 µs, dominated by page faults | | |

The heap was 1.28 times the keys and values. After rewriting every key with 1,000-byte, 50-byte and again 200-byte values it
was 1.29 times (`TestMemoryFollowsLiveData`).

**The latency target is missed** on uniformly random keys. The guess that a lookup costs three misses of 100 ns was wrong: it
is a chain of up to seven dependent loads, and a miss costs about 0.5 µs on this machine. What each change gained:

| Change | Gain | Kept |
| --- | --- | --- |
| `Prefetcher` takes each step of the chain for a whole batch | Gets 4x, puts 2x | Yes: reads across the cells of a loop, writes within an entry |
| Two-step leaf search that loads its candidates together | Insert and delete, three alternating runs: 15.3, 14.3, 14.8 to 13.3, 13.7, 11.0 µs | Yes |
| The same loading ahead of a list | 20.9, 20.5, 17.1 to 16.6, 18.9, 18.1 µs | No: within the noise |
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the Go heap | One run: get 2.4 µs, put 3.1 µs, although the collapse returned `EINVAL` | No: it belongs to the process, not the table |

Not tried: storing the location in the hash slot, which removes two loads but makes each move rehash a key.
