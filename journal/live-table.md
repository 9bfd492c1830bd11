# The live table

## Problem

A node holds about 10M keys in 400 cells. The targets were 0.7 µs per get or put, at most 1.35 times the key and
value bytes in memory, no growth under churn, and no large resize on an event loop.

## First design

- **Dense size classes.** Removing a record moves the last record of its class into the hole, so only the last slab of a
  class has free space and emptied slabs return to the Go heap. Free lists were rejected without measuring: after a shift in
  value sizes they leave every slab partly used. The price is a location table, because records move.
- **Extendible hashing** over 4 KiB segments (`internal/storage/hashindex`). An insert rehashes at most 415 slots.
- **A B+ tree of record IDs.** Leaves hold no key bytes, and overwrites never touch the tree.

## Measurements

`go test ./internal/storage/table -bench Node`: 400 tables of 25,000 keys, 45-byte keys, values of 100-300 bytes, uniformly random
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

## Second design: an arena

At 36M keys, the first design spends its time in TLB and cache misses, and gives the collector 2M objects to mark.

`GOGC=25 go test ./internal/cell -run xxx -bench LargeNode -benchtime 1500000x -cpu 2 -v` applies entries of 3 writes to 96
cells with 12M keys in all: uniformly random keys, 6% inserts, 6% deletes, log-normal sizes. Times are CPU time, and include
about 0.15 µs for building the entries. Three alternating runs on the same shared machine:

| Version | µs per write | With `PrefetchEntry` | One collection | Heap objects |
| --- | --- | --- | --- | --- |
| First design | 3.18, 3.33, 2.96 | | 142, 413, 193 ms | 628,000 |
| Arena with small pages | 1.81, 2.17, 1.51 | 1.93, 1.91, 1.23 | 12 ms | 45,000 |
| Arena with huge pages | 1.68, 1.61, 1.22 | 1.51, 1.50, 1.25 | 13-15 ms | 45,000 |

The heap is 1.33 times the keys and values, against 1.32 before. Huge pages gain 0-22%, and prefetching across entries 0-10%.
The other changes were measured only together, as the step from the first row to the second:

- Slabs, hash segments, locations and leaves are 32 KiB pages of one allocator per node (`internal/storage/arena`), so any freed page
  serves any structure. Small structures start on the heap, because a simulation has thousands of them. Slots above 4 KiB
  stay there.
- A location names a page and an offset. The tables on the way to it are 8 times smaller, which leaves three loads that always
  miss: the hash slot, the location and the record.
- A class keeps up to 32 holes, so a size change rarely moves another record. Free space stays bounded.
- An inner node is two arrays instead of up to 130 objects. Searches and lists use prefetch instructions.

**Roofline.** A write touches about 14 cold cache lines on 7 pages, an insert about 80. With about 10 misses of 0.4 µs in flight,
the mix needs about 0.7 µs, and its instructions 0.3 µs. A quarter of the profile is prefetch instructions that wait for a free
miss buffer, so more prefetching cannot gain much. At 120,000 writes/s, the table and the retry results cost 0.17 cores.

**Huge page faults are slow.** Touching 1 GiB took 0.6-0.9 s with small pages and 3.5-3.8 s with huge ones: 7 ms per fault, and
up to 11 ms. The kernel reported no compaction, so the likely cause is memory that the host has not backed yet. A worker
therefore maps 32 MiB ahead of the allocations, and no event loop takes these faults unless growth outruns it.

Not tried: storing the location in the hash slot, which removes one miss for about 13 bytes per key; and abbreviated keys in
leaves, which tie whenever a leaf spans two tenants.
