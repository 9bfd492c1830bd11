# Compression of history files and scan pages

## Problem

The values of the control-plane workload are 40-60% compressible, and files and scan pages held them whole. A region of 12
eight-core servers with 150M keys was limited by its network, with half of the cores idle. A server there has 24 GB of disk. It used 10 GB
after the load, and the first bases took 4.5 GB more within 30 s.

## Decision

History files use S2 on blocks of 16 KiB, and scan pages S2 on blocks of 64 KiB. A block that would shrink by no more than an eighth
is kept as it is. The library is `github.com/klauspost/compress` v1.20.5.

Commit 4d2ecd8 has all variants, and bba901c removes them. At the former, `scripts/compression-variants.py files` and `pages` print
the figures of the two variant tables. These are medians of three runs on a 32-vCPU AMD EPYC virtual machine that ran nothing else. The variants ran side by
side on two CPUs each, with files in memory, so they show none of the gain in disk time. The four classes are weighted by their shares of the keys. Runs differ by up to
about a quarter; sizes do not differ.

## History files

A cell has 375,000 keys, and a quarter as many updates after its load. Times are CPU time.

| Variant, block | Bytes per key | Writing a base, ns per key | Restart (verify and read), ns per key | Snapshot get, µs | 200 rows, µs | 4,000 rows, µs |
| --- | --- | --- | --- | --- | --- | --- |
| None, 4 KiB | 236 | 399 | 242 | 20.3 | 121 | 904 |
| None, 16 KiB (before) | 232 | 362 | 224 | 21.9 | 139 | 964 |
| S2, 4 KiB | 161 | 558 | 253 | 20.5 | 133 | 1,028 |
| S2, 8 KiB | 150 | 555 | 245 | 21.3 | 130 | 1,055 |
| **S2, 16 KiB** | 143 | 584 | 246 | 27.0 | 145 | 1,049 |
| S2, 64 KiB | 136 | 539 | 247 | 49.9 | 243 | 1,198 |
| S2 better, 8 KiB | 148 | 861 | 258 | 21.9 | 138 | 1,077 |
| S2 better, 16 KiB | 141 | 1,142 | 247 | 26.7 | 150 | 1,185 |
| zstd fastest, 4 KiB | 157 | 2,378 | 304 | 21.8 | 141 | 1,222 |
| zstd fastest, 16 KiB | 137 | 1,536 | 274 | 29.9 | 172 | 1,274 |
| zstd fastest, 64 KiB | 130 | 1,523 | 276 | 61.2 | 273 | 1,266 |
| zstd default, 16 KiB | 136 | 2,292 | 294 | 31.5 | 178 | 1,219 |
| Incompressible values: none, 16 KiB | 333 | 507 | 286 | 25.0 | 180 | 1,062 |
| Incompressible values: S2, 16 KiB | 333 | 663 | 270 | 22.7 | 169 | 896 |

- By class, a key shrinks from 403 to 238 bytes (vm), 112 to 86 (dns), 333 to 185 (policy) and 33 to 26 (quota).
- zstd saves 4% more than S2 for 2.6 times the CPU of a merge. The workload's values are a repeated string and random bytes, which leaves
  nothing for entropy coding. Text values would probably favor zstd more; they were not measured.
- 8 KiB is a close second: its snapshot gets are 6 µs cheaper, but its files are 5% larger and its indexes have twice the entries. Disk and network were the limits, and
  ordinary gets read no file.
- The last two rows read identical files, so their read columns show the noise. Incompressible values cost only the attempt to compress them.
- A replica copy transfers the files as they are, so it shrinks by the same 38% with no further CPU. Its duration was not measured.

### The disk of a server

`go test ./internal/storage/history -run '^$' -bench WorkloadDisk -benchtime 1x` replays 7 minutes of the workload's write rates at a retention of 2 minutes, in virtual
time, on 24 cells. It scales their files to the 100 replicas of a server. **This is an extrapolation** from one run each. It writes uniformly chosen keys, and omits
pins, the cut log and the WAL of about 1 GiB.

| Variant | After the load, GB | After a minute, GB | Peak, GB |
| --- | --- | --- | --- |
| None | 8.7 | 14.2 | 21.1 |
| S2, 8 KiB | 5.6 | 9.1 | 13.8 |
| **S2, 16 KiB** | 5.4 | 8.6 | 12.4 |

With the WAL, the first row is close to the 10 and 14.5 GB of the real servers. The peak also depends on how many of the sampled cells happen to write bases together,
which probably explains about half of the difference between the last two rows.

### The main job

`make bench CELLS=24 CPUS_PER_NODE=4 KEYS=6000000 RATE=700000 WARMUP=3 DURATION=27`, alternately at 3bccd79 and with compression on top of it. All runs served
91,300 writes/s without an error. Scan pages were uncompressed in both.

| Figure | Before | With compression |
| --- | --- | --- |
| Write p99, ms | 13.1, 10.1, 10.4 | 10.4, 9.7, 9.9 |
| Read p99, ms | 9.1, 7.2, 7.3 | 7.2, 7.1, 7.2 |
| Median scan of one tenant, ms | 5.8, 5.3, 5.2 | 5.3, 5.3, 5.3 |
| Server CPU, s | 261, 255, 252 | 255, 254, 256 |
| Steal, s | 33, 8, 16 | 11, 3, 7 |

No cost is visible. The lower p99 follows the lower steal, and is not a gain.

### Format 5

The index records the bytes saved in each block, and the description of a file their sum. Checksums cover the stored bytes, so no damaged block
reaches the decoder. A flag in the description tells a file of format 4 from one of format 5, so a manifest lists both and an upgrade rewrites nothing.

- Maintenance plans with uncompressed sizes. It compares the files with the live bytes in memory, and with fixed thresholds. With stored sizes it would have postponed bases and
  merged the deltas of busy cells, depending on the values. The page estimate of feeds uses uncompressed sizes too. Reported disk use is the stored size.
- A merge raises the manifest's version as a flush does. Otherwise an older release would meet a compressed file under version 4, and take it for damage.

## Scan pages

Pages have 1 MiB. Times include protobuf encoding or decoding.

| Variant, block | Bytes per row | Server, ns per row | Client, ns per row |
| --- | --- | --- | --- |
| None (before) | 278 | 66 | 128 |
| S2, 16 KiB | 155 | 371 | 209 |
| **S2, 64 KiB** | 147 | 326 | 214 |
| S2, 1 MiB | 143 | 328 | 205 |
| S2 better, 64 KiB | 143 | 868 | 209 |
| zstd fastest, 64 KiB | 141 | 1,309 | 233 |
| zstd fastest, 1 MiB | 136 | 1,223 | 233 |
| zstd default, 64 KiB | 137 | 2,098 | 232 |
| Policies: none; S2, 64 KiB | 385; 187 | 65; 396 | 137; 253 |
| Incompressible values: none; S2, 64 KiB | 385; 385 | 70; 400 | 168; 144 |

Blocks of 1 MiB save 3% more, but keep a goroutine for about 1 ms in assembly code, which the garbage collector cannot preempt.

By these figures, one stream encodes about 850 MB/s of rows. Compression therefore speeds up a stream that gets less than about 7 Gbit/s, and slows
one that gets more. It is skipped on loopback, and for pages below 4 KiB. Whole scans over a real network were not timed.

A registered gRPC compressor was rejected without being built. The registry is global, so it would change every other gRPC connection of a program that imports the
client, and nodes would accept compressed requests. The codec does the work instead, selected by a request header. It runs after access
control, so rate limits still count uncompressed bytes.
