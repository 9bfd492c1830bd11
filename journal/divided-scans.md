# Dividing a scan among processes

## Problem

One generator process read all keys that a scan has in a region. For the policies of the main job that is 37.5M rows, or 13 GB, which took at least 47 s
of one machine's link. The result measured the generator, and the scan delayed that machine's other requests.

## Options

The processes exchange no messages, so each must compute the same parts by itself.

| Boundaries | Outcome |
| --- | --- |
| The cells that a node knows now (`DivideRange`) | Rejected without building it. A split between the calls of two workers shifts their parts, which then overlap or leave a gap. `cutline check` splits cells during a run. |
| Derived from the key templates | Rejected without building it. A real job has no such knowledge. |
| The ranges of the cut that is read (`DivideCut`) | Chosen. A cut never changes. It costs one `GetCut` per worker. |

Parts have similar numbers of cells, not of bytes. Scans below 10,000 stable keys stay with one process; that threshold was not tuned.

No process knows how many stable keys its range holds, because tenants and IDs are hashed. Each reports its count, and `bench merge` compares the sum.

The gain needs separate links, and has not been measured. `--undivided-scans` keeps the single reader.

## Result files

A file had one JSON member for each histogram bucket, and 321 numbers for each second of the timeline. It now has the deflated differences of adjacent
buckets, which loses nothing. A synthetic result of 300 s at 320,000 requests/s, with latencies spread from 100 µs to 5 s, has 278 KB. The files of the rehearsals
below have 20 to 32 KB.

## Rehearsals on a shared machine

`scripts/machine.sh` ran 12 servers and 6 generators in two regions on loopback addresses and 12 CPUs, with TLS, no delay between regions, 2M keys and
40,000 requests/s for 25 s. One generator began its load 20 s late.

| Cells | Errors, wrong answers, late scans | `check` | `verify --prefix policy/` | Write p99 |
| --- | --- | --- | --- | --- |
| 96 | 0, 0, 0 | passed | 1.4 s, no mismatch | 14 ms |
| 2,400 | 0, 0, 0 | passed | 4.8 s, no mismatch | 687 ms |

`check` writes its keys into every cell, so the benchmark would have counted them as wrong answers. It now skips them.
