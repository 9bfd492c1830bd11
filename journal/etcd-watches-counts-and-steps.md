# etcd namespaces: pushed events, counts and the steps of deletions

All runs had three nodes with 4 cores each. The rates are from a machine with a busy shared disk, so only adjacent runs are comparable.

## Pushed events

An event waited for a round of the feed, which announced the change of the state row, and then for a read that a majority confirmed. Now the apply wakes the reader of the namespace, which reads
the local replica without a majority, because an applied event is committed and never changes. The feed remains for nodes whose replica is absent, behind or isolated.
In two pairs of runs, a put took 2.5 and 2.3 ms until its event, against 2.6 and 3.4 ms before. etcd took 2.4 and 2.1 ms. The rate with 500 callers did not change beyond the noise.

## Counts

Each page read the metadata of all later keys of its range: 232 ms for a million. It now adds the sizes of the leaves of the ordered index, and reverses the events after its revision. A range with
limit 1 on a million keys took 4.6 ms (3.1 to 11.4), through HTTP. Pages of 500 of 10,000 keys rose from 2,600 and 2,300/s to 3,800 and 4,800/s.

Counts in the inner nodes would be logarithmic, but would cost every native insert, and were not built. Beyond 16,384 later events the rows are still read. During the deletion of a million
keys, a range with limit 1 on them therefore took over 5 s. Writes do not use the count, because their stored results must not depend on the release.

## A large deletion beside other namespaces

The revocation of a lease with a million keys had stalled a neighbor for 6.7 s. With values of 1 KiB that did not recur (134 and 173 ms), but 100,000 values of 12 KB stalled it for 1.6 s.
The steps can add history faster than the cell flushes it, so that the cell refuses all writes, and the delay before a retry doubled up to 2.6 s.

| Change | Slowest put of the neighbor | Its p99 | Revocation |
| --- | --- | --- | --- |
| None, 100,000 keys of 12 KB | 1,561 ms | 95 ms | 5.6 s |
| Steps stop at half of the backlog limit, and delete 500 keys instead of 2,000 | 55 ms | 23 ms | 6.4 s |
| **Steps stop at half of the limit, and retries are at most 240 ms apart** | 77 ms | 39 ms | 6.2 s |
| None, a million keys of 1 KiB | 173 ms | 69 ms | 13.5 s |
| Half of the limit, and 500 keys | 131 and 290 ms | 47 and 170 ms | 26 and 31 s |

The smaller steps doubled the time for which the namespace itself cannot write, so they were removed again; 654facdf has them. The steps of an expiry still use the whole limit.
A load of 8 GiB by 500 callers failed with the long delays, and needed no repeated put with the short ones.

## Missed targets

- **Puts at 2.5 times etcd.** At 36,000 puts/s the three nodes spent 177 µs of CPU on each: 37 in the three applies, 63 in gRPC, and 14 in flushes. The apply of 12 µs is serial, which bounds a namespace near
  80,000/s on that machine. Ordered inserts are 36% of it, and decoding 20%. None of this was changed.
- **Gets at twice etcd.** `clientv3` took 60 µs for each, so its 8 cores end near 133,000/s, which is 1.5 times etcd's rate there.
- **A saturated namespace at most doubles the p99 of the others.** It raised it tenfold. Namespaces of one cell share its log entries, and nothing limits the share of one.

## Ordered searches in puts and events

With 2,000 callers, or with the data in memory, puts were no faster than with 500 on disk, and each node used 2 of its 4 cores. The serial apply is therefore the limit, and ordered inserts were its largest part, at 31%.
The event and the replaced version each follow their predecessor, in the middle of the index. A leaf now remembers the index of its last insertion, and tries the next one first while insertions are sequential.

The read of new events excludes the apply, and took over half as long. Three quarters of it was the search for each previous version, whose key is known unless one revision has changed a key twice.

Three alternating runs of 2 s in one region, with 500 callers, in thousands a second:

| Version | Put | Compare-and-swap | Watch event | Get |
| --- | --- | --- | --- | --- |
| etcd 3.7.4 | 27, 33, 31 | 26, 28, 22 | 22, 21, 20 | 80, 102, 101 |
| Before | 37, 39, 42 | 27, 26, 39 | 27, 29, 33 | 130, 130, 156 |
| Sequential insertions | 46, 46, 50 | 27, 40, 37 | 25, 27, 29 | 147, 135, 158 |
| The same, in a second series | | 24, 40, 33 | 25, 32, 31 | |
| And a hash lookup of the previous version | | 36, 33, 29 | 40, 33, 39 | |

`BenchmarkNamespacePut` fell from 10.6 to 9.2 µs with 500 keys, as medians of five runs. With 50,000 keys of four versions each it stayed at 9.7 to 9.9 µs, because their versions share leaves.
Random insertions of native keys did not change beyond the noise. Prefetching the four rows of a put together gained about 5% of the apply, and was removed. Decoding etcd's message remains a fifth of it.
