# The cost of the correctness fixes

The comparisons [with a6f3282a](#against-a6f3282a) and [with 7bd288b](#against-7bd288b) have the figures, and each file in [bugs/](bugs) the cost of its fix. Nothing was tuned for it.

An earlier comparison with the same commands, of dfd3e8e, ran on a host that kept the CPUs waiting for 71 to 426 s in each run of the three commands. It was repeated for that reason: there the wait was 1 to 10 s.
The lists are in the order of the runs, and no run had a wrong answer.

| Figure | dfd3e8e | 7bd288b |
| --- | --- | --- |
| Wait of the CPUs, s | 71, 284, 270 | 426, 138, 361 |
| Main job: write p99, ms | 15, 815, 1,916 | Timeout, 23, timeout |
| Main job: failed requests | 0, 3,238, 42,635 | 6,999,996, 0, 209,207 |
| Write outage after a kill, ms | 51, 247, 100 | 1,109, 132, 231 |
| Failed requests in that run | 0, 0, 0 | 7,778, 0, 0 |
| Time to serve after a restart, s | 1.84, 2.36, 1.90 | 2.76, 2.33, 2.33 |

## Against 7bd288b

These runs show what the correctness fixes cost. 7bd288b alternated with bd68ab7, each with its own client. No request failed.

```sh
make bench $C KEYS=6000000 RATE=920000 WARMUP=3 DURATION=8
make bench-kill $C KEYS=2000000 RATE=640000 WARMUP=2 DURATION=8
make bench-restart $C KEYS=6000000 RATE=920000 WARMUP=1 DURATION=5
```

| Figure | bd68ab7 | 7bd288b |
| --- | --- | --- |
| Main job: server CPU, s | 106.0, **106.9**, 106.0 | **106.0**, 105.1, 104.6 |
| Write p50, ms | **4.2**, 4.1, 3.9 | 4.3, 4.2, **4.4** |
| Write p99, ms | 9.17, 8.66, **9.24** | 10.35, 10.95, **13.93** |
| Read p99, ms | 7.07, 6.57, **7.14** | 7.74, 8.22, **9.25** |
| Cut lag p99, ms | 12, 13, **17** | 14, **15**, 13 |
| Steal, CPU seconds | **0.8**, 0.4, 0.5 | 0.9, 5.2, **8.4** |
| Write outage after a kill, ms | 35, **37**, 36 | 35, 34, **36** |
| Time to serve after a restart, s | 1.82, **2.09**, 1.95 | **2.08**, 1.87, 2.05 |

The main job takes about 1% more CPU. The runs of 7bd288b had more steal, so their latencies show no gain. On a host that kept the CPUs waiting, [both versions failed requests](cost-of-fixes.md).
The job has no leases and no TLS, which the fixes slow down more.

## Against a6f3282a

4ff5bd5d alternated with a6f3282a on an otherwise idle machine with 32 cores, each with its own client. No request failed, and no run had a wrong answer. The differences are within the spread of the runs.

```sh
make bench CELLS=96 CPUS_PER_NODE=4 KEYS=6000000 RATE=920000 WARMUP=3 DURATION=15
```

| Figure | 4ff5bd5d | a6f3282a |
| --- | --- | --- |
| CPU of the whole command, s | 373, 375, 370 | 420, 371, 371 |
| Write p99, ms | 6.8, 7.2, 6.6 | 7.5, 6.6, 6.0 |
| Write p99.9, ms | 16.4, 11.9, 14.9 | 11.1, 16.6, 9.4 |
| Read p99, ms | 4.1, 4.1, 3.5 | 4.1, 4.0, 3.6 |

4de92270 has the later fixes. It alternated with a6f3282a in the same way, on another machine, and the differences are again within the spread, except for up to 1% of CPU time.

| Figure | 4de92270 | a6f3282a |
| --- | --- | --- |
| CPU of the servers, s | 182.1, 182.1, 181.2 | 181.2, 180.2, 180.9 |
| Write p99, ms | 6.3, 6.2, 6.0 | 6.6, 6.8, 6.1 |
| Write p99.9, ms | 8.9, 12.3, 10.0 | 9.8, 12.9, 14.6 |
| Read p99, ms | 3.6, 3.8, 3.6 | 3.7, 3.7, 3.6 |

The same comparison of e705b55f shows no cost either, except for a slightly higher cut lag.

| Figure | e705b55f | a6f3282a |
| --- | --- | --- |
| CPU of the whole command, s | 361, 362, 372 | 412, 367, 370 |
| Write p99, ms | 5.9, 5.7, 6.3 | 6.8, 6.3, 6.0 |
| Read p99, ms | 3.5, 3.5, 3.6 | 4.4, 3.7, 3.8 |
| Cut lag p99, ms | 14.9, 13.2, 17.0 | 12.6, 12.6, 12.4 |
