# Figures of earlier commits

This file keeps the runs up to the middle of the development of 0.4. [Performance](../docs/performance.md) has the current figures.

Unless stated otherwise, figures are from a 32-vCPU AMD EPYC virtual machine with one disk: three nodes pinned to 4 cores each, the
generator on the other 20, 96 cells, 2-minute retention and all default guarantees. Each section names its commit. A list of three
values holds three runs, with **the worst in bold**. No run had a wrong answer. [Benchmarking](../docs/benchmarking.md) defines the terms.

A section describes only its commit. Unless it says otherwise, that precedes 7bd288b, and so the later fixes, of which [some cost speed](../CHANGELOG.md#03).

The machine shares its host, and its speed varies by a third between hours, so compare only runs that alternate. *Steal* is the time for which the host kept
its CPUs waiting. The commands use `C='CELLS=96 CPUS_PER_NODE=4'`.

## The main job

```sh
make bench $C KEYS=36000000 RATE=920000 WARMUP=60 DURATION=300
```

The commit is 2c8d49c. **Only the third run meets both latency targets.** The first, on a busy host, misses the p99, and the second misses the p99.9.

| Figure | Runs | Target | Met |
| --- | --- | --- | --- |
| Writes/s per server core, with 800,000 reads/s | 9,995, 9,995, 9,995 | 10,000 | All offered load is served; conflicts and rejections do not count |
| Write p99, ms | **10.8**, 9.0, 8.5 | 10 | In two runs |
| Read p99, ms | **8.1**, 6.7, 6.5 | 10 | Yes |
| Write p99.9, ms | 17.8, **29.9**, 13.3 | 20 | In two runs |
| Read p99.9, ms | **13.9**, 11.5, 11.0 | 20 | Yes |
| Write; read p50, ms | **4.3**, 3.8, 3.7; **2.7**, 2.5, 2.4 | | |
| Slowest write, ms | 59, **110**, 54 | | |
| Cut lag p99, ms | **16**, 15, 15 | | |
| Errors in 276M requests and in the warm-up; late scans | None; none | | |
| Peak memory of a node, MiB, for about 9.0 GB of keys and values | **13,705**, 13,324, 13,310 | About 13,600 (1.35x + 2 GiB) | In two runs |
| Steal, CPU seconds | **117**, 8, 12 | | |

The slow writes of the second run were not traced. The disk had 80 GB free; the [sizing rule](../docs/runbooks.md#sizing), which assumes incompressible values, gives about 105 GB.

### Against 14cca3b

a811d77a alternated with 14cca3b, each with its own client. No request failed. Only the first run of 14cca3b had notable steal.
These runs are short; the full length has not run at this commit. **20,000 writes/s per core miss the p99 of 10 ms.** [The journal](tail-causes.md) has the causes of the slowest writes.

```sh
make bench CELLS=192 CPUS_PER_NODE=4 KEYS=6000000 RATE=1840000 WARMUP=3 DURATION=15    # also 96 cells at 920000
```

| Writes/s per core | Figure | a811d77a | 14cca3b |
| --- | --- | --- | --- |
| 10,000 | Write p50, ms | **3.3**, 3.1, 3.1 | **4.6**, 4.3, 3.9 |
| | Write p99, ms | **6.6**, 6.0, 6.1 | **10.5**, 9.3, 8.3 |
| | Read p99, ms | 3.9, 3.7, **3.9** | **7.7**, 6.9, 6.5 |
| 20,000 | Write p50, ms | 11.1, 9.1, **12.1** | **32.0**, 20.2, 22.5 |
| | Write p99, ms | 34, 29, **39** | **104**, 47, 55 |
| | Write p99.9, ms | **53**, 43, 53 | **146**, 75, 73 |
| | Read p99, ms | 28, 22, **29** | **87**, 33, 43 |
| | Cores of the generator | 7.1, **7.2**, 7.2 | 13.3, 13.9, **14.0** |

The [saturated](#against-other-stores) loads last alternated with 14cca3b at 318c2b5e:

| Thousands/s | 318c2b5e | 14cca3b |
| --- | --- | --- |
| read-mostly | 3,897, 4,088, **3,693** | 3,867, 3,801, **3,048** |
| write-only | 784, 849, **767** | 878, 801, **691** |

The job has no leases and no TLS. [The journal](cost-of-fixes.md#against-7bd288b) has a comparison between the two earlier releases.

### Against 33a7810

The first release, 33a7810, alternated with ed0d89d, each with its own client.

```sh
make bench $C KEYS=6000000 RATE=920000 WARMUP=3 DURATION=8
make bench CELLS=192 CPUS_PER_NODE=4 KEYS=6000000 RATE=1840000 WARMUP=3 DURATION=8
make bench $C KEYS=3000000 RATE=460000 WARMUP=2 DURATION=6 BENCH_FLAGS='--clients-per-connection 1'
```

| Load | Version | Writes/s per core | Write p50, ms | Write p99, ms | Read p99, ms | Highest peak memory, MiB | Steal, CPU seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The main job | ed0d89d | 9,889, **9,888**, 9,889 | 3.8, 4.0, **4.2** | 8.4, 9.0, **10.2** | 6.7, 6.9, **7.3** | 3,426 | 0, 1, **2** |
| | 33a7810 | **9,866**, 9,884, 9,882 | **11.9**, 7.0, 7.7 | **31**, 16, 20 | **24**, 11, 14 | 4,276 | **48**, 3, 3 |
| Twice its rate | ed0d89d | 19,778, **19,721**, 19,757 | 15, **17**, 13 | **41**, 39, 30 | **37**, 31, 24 | 3,821 | 1, **2**, 1 |
| | 33a7810 | **13,089**, 19,658, 19,654 | **2,918**, 25, 45 | **Timeout**, 102, 289 | **Timeout**, 123, 325 | 4,433 | **73**, 1, 5 |
| Half its rate, one client per connection | ed0d89d | 4,942, 4,942, **4,941** | **5.1**, 4.9, 4.5 | **11.0**, 10.4, 10.5 | **9.1**, 8.7, 8.5 | 2,294 | 0, 0, 0 |
| | 33a7810 | **4,936**, 4,941, 4,938 | **11.1**, 6.8, 7.4 | **26**, 15, 16 | **23**, 12, 14 | 3,061 | **17**, 0, 0 |

The target of each load is a p99 of 10 ms, which the writes of the last two miss. In its first run at twice the rate, 33a7810 failed 860,000 requests. No other request failed.

The first complete version (tag `baseline`, c95da0b) was measured earlier, with the first command and `KEYS=3000000`. Its write p99 was **a timeout**, 186 and 262 ms.

## Against other stores

The stores alternated on one machine. [Comparison](../comparison/README.md) has their commands, settings and guarantees.

```sh
make bench $C KEYS=1000000 RATE=920000 WARMUP=2 DURATION=6 WORKLOAD=workloads/read-mostly.json BENCH_FLAGS='--in-flight 60000 --clients 240'
make bench $C KEYS=1000000 RATE=920000 WARMUP=2 DURATION=6 WORKLOAD=workloads/write-only.json BENCH_FLAGS='--in-flight 30000 --clients 240'
comparison/run.sh dragonboat $WORKLOAD --keys 1000000 --warmup 2 --duration 6 --in-flight 24576 --groups-per-process 2 --regions 3
```

| Store | read-mostly, thousands of ops/s | Worst ratio of a round | write-only, thousands of puts/s | Worst ratio of a round |
| --- | --- | --- | --- | --- |
| Cutline (ed0d89d) | 4,253, 4,551, **4,252** (target 6,000: missed) | | 1,033, 1,089, **960** | |
| Cutline (33a7810) | **2,976**, 3,685, 3,559 | 1.2 | **879**, 1,030, 1,062 | 0.90 |
| Dragonboat v4, map state | **1,052**, 1,326, 1,231 | 3.4 (target 4: missed) | **755**, 896, 1,015 | 0.95 (target 2: missed) |

- Only successful operations count. In write-only, up to 1.3% of Dragonboat's requests failed; nothing else did.
- Dragonboat's generator shares its nodes' CPUs. Dragonboat has no client connections and writes no history.
- Longer write-only runs can be slower. One of 20 s at the earlier commit c3124c4, with 2.7 CPUs of steal, fell from 910,000 to 510,000 puts/s while the disk took 900 MB/s.
- Oxia 0.17.1 reached 363-495 thousand ops/s and, with `--in-flight 24576 --linger 2ms`, 130-148 thousand puts/s. It alternated on a busy host with the earlier commit 9736586,
  whose worst ratios were 5.1 (target 7: missed) and 5.0 (target 5).
- etcd 3.7 reached 89-94 thousand ops/s and 41-44 thousand puts/s, in runs that alternated with the earlier commit 37ca602. Its idle latencies below are from then.

### An idle cluster

```sh
make bench-idle $C KEYS=10000 WARMUP=1 DURATION=5
make bench-operations CPUS_PER_NODE=4 KEYS=20000 SCENARIO_FLAGS='-filter "1KiB/grpc.*/(put|get)\z" -case-duration 500ms'
```

The two versions alternated, but the first round had no run of 33a7810.

| One client | Put p50, ms | Put p99, ms | Get p50, ms | Get p99, ms |
| --- | --- | --- | --- | --- |
| Go client, ed0d89d | 0.85, **0.93**, 0.89 | 1.33, **1.49**, 1.26 | 0.23, **0.24**, 0.24 | 0.41, 0.43, **0.44** |
| Go client, 33a7810 | 0.85, **0.93** | 1.27, **1.43** | 0.27, **0.28** | 0.47, **0.52** |
| etcd, connected to its leader | 1.07, 1.30, **1.65** | 1.7, 2.4, **4.3** | 0.55, 0.65, **0.88** | 1.07, 1.35, **2.69** |
| Unary gRPC with 1 KiB, ed0d89d | 1.00, 1.04, **1.08** | 1.46, 1.40, **1.62** | 0.45, 0.46, **0.51** | 0.70, 0.72, **0.78** |
| Unary gRPC with 1 KiB, 33a7810 | 0.89, **0.93** | 1.24, **1.39** | 0.42, **0.43** | 0.69, **0.70** |

One caller of unary gRPC is thus 10-19% slower than in 33a7810. With 64 callers it is faster:

| Thousands of calls/s | Puts | Gets |
| --- | --- | --- |
| ed0d89d | 28.9, **25.5**, 26.8 | 50.5, **42.3**, 43.2 |
| 33a7810 | 18.1, **17.9** | 34.0, **33.9** |

## etcd clients

```sh
comparison/etcdbench/run.sh cutline -duration 2s -warmup 0.5s    # or: ETCD=/path/to/etcd comparison/etcdbench/run.sh etcd ...
```

The unmodified `clientv3` uses one [namespace](../docs/etcd.md) from its home region, in a cluster of three regions and 400 cells. etcd 3.7.4 has three members on the same 12 cores of a
32-core AMD EPYC machine. Values have 1 KiB. Each figure is the median of three alternating runs at 32d4822, with their range. No response was wrong, and Cutline refused none.

| Case | One caller, p50 in ms | etcd | 500 callers, thousands/s | etcd |
| --- | --- | --- | --- | --- |
| Put | 1.36 (1.20-1.41) | 1.38 (1.13-1.45) | 49 (28-51) | 36 (31-40) |
| Compare-and-swap | 1.45 (1.40-1.51) | 1.27 (1.20-1.62) | 43 (34-43) | 30 (25-31) |
| Get | 0.54 (0.49-0.57) | 0.78 (0.61-0.90) | 141 (98-149) | 108 (101-130) |
| Page of 500 of 10,000 keys | 3.36 (2.88-3.38) | 3.14 (2.91-3.67) | 3.0 (2.8-3.2) | 3.2 (3.0-3.2) |
| Put until its watch event | 1.55 (1.53-1.60) | 1.23 (1.20-1.43) | 36 (34-39) | 21 (20-21) |
| Keep-alive | 1.18 (1.15-1.22) | 0.43 (0.20-0.48) | 114 (113-114) | 100 (78-104) |

The writes of one namespace are limited by its apply, which runs on one event loop. The table precedes [counts without rows](etcd-watches-counts-and-steps.md).
Three later pairs of runs on a busy machine had these medians and ranges, in thousands/s with 500 callers:

| | Put | Compare-and-swap | Get | Page | Watch event |
| --- | --- | --- | --- | --- | --- |
| Cutline | 27 (26-42) | 29 (26-33) | 106 (79-108) | 4.1 (3.8-4.8) | 27 (22-29) |
| etcd | 26 (26-30) | 26 (25-26) | 90 (89-94) | 1.8 (1.8-2.0) | 19 (19-19) |

`comparison/etcdbench/scale.sh SCENARIO` uses three nodes with 4 cores each. Each row is one run.

| Scenario | Result | Target |
| --- | --- | --- |
| `tenants`: create 2,000 namespaces | 6 s in all; 34 ms each, one at a time | 1 s each |
| `tenants`: their p99 alone, and beside a saturated one | Puts 5.0 and 51 ms; gets 1.5 and 20 ms | Twice (missed) |
| `revoke`: a lease with a million keys | 14 s; the slowest put of a neighbor took 173 ms | |
| `large`: 8.1 GiB at 10,000 puts/s through the other two nodes | A restart took 19 s. No call failed in 100 s of that and of the replacement, and the slowest took 63 ms. The run was stopped before the end of the copy, which needs over 4 minutes at the default `--move-bandwidth`. | No failed call |

## Transactions

`make bench-txn CPUS_PER_NODE=4 SCENARIO_FLAGS='-case-duration 700ms'`, one run at commit 7b7a4d3. Each transaction also increments a counter.

| One caller, p50 (p99) in ms | Go client | Unary gRPC | CLI |
| --- | --- | --- | --- |
| 1 put of 100 B | 1.7 (2.9) | 1.8 (3.1) | 18 (21) |
| 127 puts of 8 KiB | 18 (37) | 18 (28) | 40 (53) |

Three later runs, of successive commits on a busy machine, also cover transactions across cells. [The journal](two-phase-commit.md) has their method.

| Figure | Runs | Target |
| --- | --- | --- |
| CPU of a transaction in one group, over all nodes, µs | 54, 43, **64** | |
| Two groups over one: latency; CPU | 1.75, **2.37**, 2.12; 2.1, **2.6**, 1.8 | 2.2; 3 |
| Two groups, skewed keys, thousands/s | 35.2, **32.8**, 36.7 | 100 (missed) |
| Two groups, one hot counter, thousands/s | 40.9, **30.1**, 31.7 | 20 |
| Two regions 70 ms apart, p50, ms | 75 (one run) | 80 |

## Scenarios

```sh
make bench-hot-key $C KEYS=1000000 RATE=200000 WARMUP=2 DURATION=8
make bench-kill $C KEYS=2000000 RATE=640000 WARMUP=2 DURATION=8    # also bench-pause and bench-graceful
make bench-scan $C KEYS=3000000 RATE=460000 WARMUP=2 DURATION=12
make bench-restart $C KEYS=36000000 RATE=920000 WARMUP=1 DURATION=5
```

The three faults were measured at ed0d89d. The other rows name earlier commits, which precede the event loops.

| Scenario | Figure | Runs | Target | Met |
| --- | --- | --- | --- | --- |
| Hot key, 300,000 reads/s and 50,000 increments/s (7138960) | Failed requests | 0, 0, 0 | 0 | Yes |
| | Write; read p99 of other cells, ms | **9.4**, 9.4, 8.8; 6.6, **6.7**, 6.1 | 10 | Yes |
| SIGKILL | Write outage, ms (71, 59 and 79 at 33a7810) | 39, 34, **42** | 150 | Yes |
| | p99 of the worst second, ms (6-7 before) | 13, 7.4, **16** | Recovered in 5 s | In one run |
| Silent failure | Write outage, ms | **268**, 265, 256 | 500 | Yes |
| | p99 of the sixth second, ms (6-7 before) | **17**, 6.1, 6.4 | Recovered in 5 s | In two runs |
| Graceful restart | Write outage, ms (148, 94 and 137 at 33a7810) | 17, 24, **31** | | |
| | p99 of the worst second, ms | 7.9, 10.8, **11.3** | 50 | Yes |
| Scans (37ca602) | Million rows per server CPU second | 1.62, 1.56, **1.55** | 1 | Yes |
| | Write p99 with scans over that without | 1.25, **1.65**, 1.28 | 2 | Yes |
| Restart with 36M keys (2805e7e, one run) | Seconds until all replicas serve | 6.2 | 15 for 30M | Yes |

- No request failed in the three faults. After a failure, two nodes carry the load of three. The scenario counts the p99 as recovered only if it stays within 10 ms or twice its
  earlier value to the end. Three runs miss that with 13-17 ms in their last second, the sixth after the fault. After SIGKILL, 33a7810 had 9-11 ms there, and recovered in 1 to 4 s.
- Runs of 2805e7e with 60 to 400 CPU seconds of steal missed several of these targets; [the journal](scheduling.md#runs-on-a-busy-host) lists them.
- [Overload](#overloaded-puts) has the figures for puts at 2 to 10 times the capacity.
- [The journal](wide-timing.md) has each operation through each interface, large values, and memory under churn.

## Stalls, restarts and overload

```sh
S='CELLS=96 CPUS_PER_NODE=2 KEYS=1000000 RETENTION=20s WARMUP=2'
make bench-peak $S RATE=1000000 DURATION=6                        # 1,820,000 requests/s, of which the next two offer 65%
taskset -c 0-21 make bench-stall $S RATE=1183000 DURATION=20
taskset -c 0-21 make bench-rolling-restart $S RATE=1183000 DURATION=64
```

61bc9db alternated with 5429d3a, which has the client and the restarts of 14cca3b, on six two-core nodes of an otherwise idle machine.

| Scenario | Figure | 61bc9db | 5429d3a | Target | Met |
| --- | --- | --- | --- | --- | --- |
| All nodes paused for 3 s | Seconds until the full goodput | 0, **1**, 1 | **Not within the run**, 6.9, 11 | 2 | Yes |
| | Failed requests, millions | **0.95**, 0.78, 0.66 | **8.8**, 7.0, 6.2 | | |
| Rolling restart | Failed requests | 0, 0, 0 | 0, 0, 0 | 0 | Yes |
| | p99 of the run over that before | **2.6**, 2.2, 2.6 | 2.5, **2.8**, 2.8 | 3 | Yes |
| | Duration, s | 28, **29**, 29 | 9, 9, **10** | | |

The gradual return of a restarted node shows no gain at this load, and on three nodes of a busy machine [both versions failed requests](returning-nodes.md#rolling-restarts-on-two-machines). After the pause, about 1% of the requests still fail over the next seconds.

```sh
export TMPDIR=/dev/shm; S='CELLS=48 CPUS_PER_NODE=1 KEYS=1000000 RETENTION=1m WARMUP=2'
taskset -c 0-6 make bench-cold-start $S RATE=530000 DURATION=30 SCENARIO_FLAGS='-nodes 3'
taskset -c 0-7 make bench-zone-loss $S RATE=450000 DURATION=100 SCENARIO_FLAGS='-nodes 3'
taskset -c 0-7 make bench-saturation $S RATE=500000 DURATION=6                          # the peak
taskset -c 0-7 make bench-overload $S RATE=$PEAK DURATION=8 SCENARIO_FLAGS='-load-factor 5'
```

8157c3c5 alternated with 14cca3b, each with its own client and generator, on three one-core nodes of a 32-vCPU Intel Xeon machine. The rates are 65% and 55% of a peak of 820,000 requests/s, and the
generator used about 70% of its four cores before a stall. The data was on tmpfs, because other work shared the disk. **That work also took part of these cores,** at load averages of 50 to 190.

| Scenario | Figure | 8157c3c5 | 14cca3b | Target | Met |
| --- | --- | --- | --- | --- | --- |
| Cold start after 10 s | Seconds until the full goodput | 0, 0.2, **0.3** | **9.5**, 4.7, 4.1 | 2 | Yes |
| | Failed requests that arrived after all replicas served, thousands | **355**, 8, 6 | **2,603**, 1,448, 1,086 | | |
| Closed loop | Peak, thousands of requests/s | 857, **805**, 915 | 938, **884**, 899 | | |
| Twice that peak | Goodput, % of the peak | **87**, 115, 94 | **3**, 4, 5 | 90 | In two runs |
| Five times that peak | Goodput, % of the peak | **71**, 78, 91 | 4, 5, **1** | 90 | In one run |
| A zone lost for 60 s, and its return | Failed requests after the first second, thousands | 14, **119**, 0 | **200**, 76, 0 | 0 | In one run |

- The difference in the zone loss is within the noise of these runs. Two of three nodes run at about 82% of their capacity in it.
- In both overloads the generator is saturated. At five times the peak, it fails most arrivals without sending them.
- The journal has the [client's](client-stalls.md) and the [nodes'](returning-nodes.md) causes.

## Background work

```sh
B='CPUS_PER_NODE=4 KEYS=3000000 RATE=640000 WARMUP=2'
make bench-background $B CELLS=96 DURATION=5 SCENARIO_FLAGS='-backup-directory /dev/shm -filter "scan|backup|import"'    # 0ef6d30
make bench-background $B CELLS=32 DURATION=6 SCENARIO_FLAGS='-filter "import|copy"'                                      # 540c7cf
```

Each job runs without a rate limit, beside 70% of the main job's rate. The targets are a p99 of at most 1.5 times that without the job, and on an idle
cluster 90% of the speed of 33a7810, which has no throttle. That commit alternated with these, with `WARMUP=1 DURATION=2`. No request failed.

| Job | Write p99 ratio | Read p99 ratio | Met | Write p99 ratio of 33a7810 |
| --- | --- | --- | --- | --- |
| Scan of all keys | 0.15†, **1.35**, 1.04 | 0.12†, **1.38**, 1.06 | Yes | **1.70**†, 1.36, 1.05 |
| Backup, written to memory | 0.82†, **1.13**, 1.10 | 0.88†, **1.19**, 1.19 | Yes | **4.03**†, 2.17, 1.75 |
| Import of 375,000 rows, 96 cells | 0.95†, 1.30, **1.35** | 0.97†, 1.35, **1.40** | Yes | 1.72†, 11.6, **13.1** |
| The same, 32 cells | 1.36, **2.92**†, 1.55 | 1.39, **3.83**†, 1.84 | In one run | 9.55, **14.2**, 10.8† |
| The same, with the command on CPUs of its own (7e38478) | 1.20, 1.16, **1.38** | 1.23, 1.22, **1.24** | Yes | Not measured |
| Copies that replace a node, 32 cells | 1.19, 1.05†, **1.59** | 1.17, 1.27†, **1.47** | In two runs | 0.89, **2.14**, 1.02† |
| The same, 12 cells that split meanwhile (0ef6d30, 5 s) | 1.52†, **3.08**, 2.02 | 1.39†, **2.63**, 1.48 | No | Not measured |

† The run had 100 to 240 CPU seconds of steal, which can raise either p99. In all rows but one, the job's command shares the generator's CPUs;
[the journal](background-work.md#real-processes-at-70-of-the-main-job) has the command for that row.

| Job | Idle, s | Idle at 33a7810, s | Idle speed, by the medians | Under load, s | Under load at 33a7810, s |
| --- | --- | --- | --- | --- | --- |
| Scan | **4.2**, 3.3, 3.1 | **3.9**, 3.5, 3.4 | 107% | **10.0**, 9.1, 6.1 | **5.0**, 4.6, 4.9 |
| Backup | **1.02**, 0.97, 0.85 | **1.35**, 0.88, 1.11 | 114% | **7.4**, 6.4, 3.3 | **2.5**, 1.4, 1.3 |
| Import, 32 cells | 0.73, 0.76, **0.78** | 0.80, 0.61, **0.86** | 105% | 3.6, **7.3**, 3.7 | 0.75, **0.76**, 0.73 |
| Copies, 32 cells | **14.5**, 12.0, 13.5 | **13.0**, 13.0, 12.5 | 96% | 15.7, **17.8**, 17.7 | 12.7, **13.7**, 13.7 |

The times under load are lower bounds, because a job's last repetition continues after the workload has ended.

## Slow nodes

```sh
export TMPDIR=/dev/shm; S='KEYS=200000 WARMUP=2 DURATION=20'
make bench-slow-cpu $S CELLS=48 CPUS_PER_NODE=2 RATE=150000    # also bench-slow-link
make bench-slow-cpu $S CELLS=48 CPUS_PER_NODE=1 RATE=100000 SCENARIO_FLAGS='-nodes 12'
sed 's/"median_bytes": 64/"median_bytes": 512/' workloads/uniform-writes.json > bin/puts.json
make bench-starved-cpu $S CELLS=24 CPUS_PER_NODE=1 RATE=50000 WORKLOAD=bin/puts.json SCENARIO_FLAGS='-nodes 3 -slow-nodes 2'
```

The commit is 2c8d49c unless a row names another, with the data in memory. A p99 is the median of those of each second.

| Scenario | Figure | Runs | Target | Met |
| --- | --- | --- | --- | --- |
| One node of 6 is stopped for 70 of every 110 ms (four runs) | p99 before; from 5 s on, ms | 4.4, 2.7, 3.5, 4.1; **34.8**, 2.7, 3.5, 3.8 | Within 2x | In three runs |
| One node of 12 is stopped in that way (01b42db) | The same | 13.8, 13.3, 13.8; 12.8, 12.8, 12.8 | Within 2x | Yes |
| One node of 6 has 100 ms added to its packets | The same | 24.6, 2.9, 4.9; **10.2**, 4.4, 4.4 | Within 2x | Yes |
| Two nodes of 3 are stopped for 85 of every 100 ms | Write outage, s; leader changes | 0.79, **1.11**, 0.82; 0, 4, 2 | 2 | Yes |
| All 3 are stopped in that way (01b42db) | The same | 0.83, 0.96, **1.26**; none | 2 | Yes |

No request fails with one slow node. The run with 34.8 ms was not traced. In the last two rows the load is at most a fifth of the normal capacity,
and 38-78% of the puts fail during the fault.

## TLS and access control

The runs with and without TLS alternated, at commit 7138960. The other figures of this section are from 5db7ee2. Both commits compressed under TLS, which this version does not.

```sh
make bench $C KEYS=1000000 RATE=920000 WARMUP=2 DURATION=6 BENCH_FLAGS='--in-flight 40000 --clients 240' DEV_FLAGS=--tls   # and without --tls
```

| The main job, saturated | Thousands of requests/s | Target |
| --- | --- | --- |
| Without TLS | **2,720**, 2,825, 2,845 | |
| With TLS | **2,564**, 2,657, 2,606 | |
| Cost in each pair | 5.7%, 6.0%, **8.4%** | At most 10% |

The margin is small: an earlier commit measured 15-17% ([journal](tls.md#measurements)).

`CPUS_PER_NODE=4 ROUNDS=1 DURATION=4 scripts/fairness.sh` runs a service with 10,000 requests/s beside a principal that keeps 150,000 requests in
flight. In its one run, no request of that service failed.

| The other principal | Read p50, ms | Read p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| Absent | 0.9 | 2.8 | 4.4 |
| Without a limit | 17 | 119 | 131 |
| Limited to 100,000/s per node | 4.1 | 26 | 33 |

`make bench-access` gives the median of 9 calls on three unpinned nodes, in ms. Creating 40,000 principals took 1.0 s.

| Call | gRPC | Go client | CLI |
| --- | --- | --- | --- |
| Set a grant, until all nodes have saved it: 1 principal; 40,000 | 15; 54 | 13; 59 | 53; 95 |
| List all grants: 1; 40,000 | 0.4; 26 | 0.6; 14 | 39; 178 |

## Feeds

The second command was measured at ed0d89d, and the others at 73d29e3, which precedes the event loops.
Delivery is timed from a write's revision, so it includes the commit. The 10,000 watches share 100 clients
and together receive every write, from replicas on their own nodes.

```sh
F="$C KEYS=1000000 RATE=920000"
make bench-feed $F WARMUP=1 DURATION=3 SCENARIO_FLAGS='-rounds 3'
make bench-watch $F WARMUP=2 DURATION=5
make bench-watch $F WARMUP=1 DURATION=3 SCENARIO_FLAGS='-rounds 3 -in-flight 30000'
```

| Figure | Runs | Target | Met |
| --- | --- | --- | --- |
| One live feed of the main job, changes/s | **117,865**, 118,435, 118,365 | All its writes | Yes |
| Its delivery p99, ms | **88**, 33, 27 | | |
| Replay of those cuts by the Go client, thousands of changes/s | **1,338**, 1,521, 1,558 | 500 | Yes |
| The same by the command, as JSON | **387**, 801, 855 | 500 | In two runs |
| 10,000 watches at 920,000 requests/s: delivery p99, ms | **27**, 19, 23 | 20 | In one run |
| Their delivery p50, ms | **5.9**, 5.9, 5.8 | | |
| Write p99 without; with them, ms | 7.0, **7.1**, 6.3; **16**, 12, 12 | | |
| Server cores without; with them | 9.4, 9.4, 9.2; 10.2, 10.3, **10.3** | | |
| Saturated, at 242,000 to 274,000 writes/s without watches: loss of write rate | **19%**, -1%, 17% | 10% | In one run |

The three commands had 41, 1 and 139 CPU seconds of steal. At 920,000 requests/s the watches lower the write rate by at most 0.2%.
[The journal](feeds.md#a-second-profile) has their cost.

A burst of 25,000 puts reached 150 watchers of its prefix in **14.3**, 12.4, 12.0, 11.4 and 9.8 s, which is 1.2 to 1.5 times as long as at their live rate. All processes shared three CPUs
of a busy machine. With 14cca3b, a watch expired in each of three runs.

```sh
make bench-watch-burst KEYS=20000 RATE=10000 WARMUP=3 RETENTION=1m SCENARIO_FLAGS='-watchers 150 -value-bytes 1000'
```

## Splits

```sh
make bench-saturation CELLS=1 CPUS_PER_NODE=4 KEYS=500000 RATE=920000 RETENTION=1s WARMUP=1 DURATION=48    # and CELLS=96 DURATION=12
make bench-split CELLS=1 CPUS_PER_NODE=4 KEYS=1200000 RATE=20000 RETENTION=12s WARMUP=3 DURATION=12
make bench-split $C KEYS=1000000 RATE=920000 RETENTION=3s WARMUP=2 DURATION=12
```

| Figure | Runs | Target | Met |
| --- | --- | --- | --- |
| Throughput from one cell, as a share of that of 96 prepared cells (two pairs: dc30418, 163ce55) | **106%** after 55 s, with 10 cells; 123% after 97 s, with 15 | 90% within 5 minutes | Yes |
| Time to split a cell of 365 MiB, s | 2.4, **2.7**, 2.6 | | |
| Slowest put during three splits at 20,000 requests/s, ms | 47, 34, **50** | 20 | In 5 of 9 splits |
| The same in the seconds before those splits, ms | 7.5, 15, **21** | | |
| Slowest put during the first of those splits, with the data in memory (`TMPDIR=/dev/shm`, `DURATION=6`), ms | **9.6**, 7.0, 5.7 | 20 | Yes, without a disk |
| Slowest put during four or five splits at 920,000 requests/s, ms | 31, 47, **59** | 20 | No |
| The same in the seconds before those splits, ms | 35, 37, **66** | | |
| Failed requests in the six runs with a disk | 0 | 0 | Yes |
| Directory update for one split at 1,000 nodes and 2,400 cells (`go test ./internal/model/directory -run Small -v`) | 540 bytes, of a directory of 731 kB | | |

- The throughput runs are closed loops. Their retention is too short for the workload's scans of old cuts, which fail in both. The run at 163ce55 had 7 failed requests in 222M.
- The splits were timed at 73d29e3. Applying one takes under 1 ms, and a write that meets it is retried within 4 ms. The longer puts wait for fsyncs of the disk
  that the three nodes share ([journal](splits.md#the-pause-that-remains)).

## Long retention

```sh
make bench-old-cuts KEYS=1000 CELLS=3 CPUS_PER_NODE=4 RETENTION=24h DURATION=430
go test ./internal/root/cutlog -run XXX -bench FindOldCut -benchtime 300ms -cpu 2 -count 3
go test ./internal/storage/history -run XXX -bench LongHistory -benchtime 250ms -cpu 2 -count 3
```

The Go client reads one cell of 1,000 keys on a running cluster (2805e7e). Each node has 8,650 small history files, 100 times as many as a busy hour leaves, in the page cache. The
history was built in several runs, with `-cluster-directory`, and the nodes restarted before each measurement. Each figure is the median of 400 reads, in µs.

| Read | Latest cut | Oldest cut | An old cut that was not read before | Worst ratio (target 3) |
| --- | --- | --- | --- | --- |
| Get | 722, **1,084**, 1,027 | 712, **1,054**, 992 | 877, **1,255**, 1,238 | 1.2 |
| Scan of 200 rows | 934, **1,375**, 1,366 | 860, 1,270, **1,298** | 1,272, 1,776, **1,777** | 1.4 |
| Scan of 1,000 rows | 1,871, **2,124**, 2,069 | 1,743, **2,016**, 1,923 | 2,366, **2,665**, 2,606 | 1.3 |

With 2,400 busy ranges, a root replica needs 0.81, **0.88** and 0.76 ms to find an old cut for the first time, and 0.1 µs while it is among the last 16
that were asked for. If every range is 0 to 2 intervals behind at random, a stored cut takes 1,123 bytes: 580 GB for 30 days.

The third command times the storage layer alone, for 375,000 keys and 8,000 files (317a4ee). A position needs a base and 1 to 6 deltas, depending on when the base was
written. With as many deltas, the oldest position costs at most 1.3 times the latest. A scan of 200 rows takes 54-69 µs with one delta and 159-169 µs with six, whatever their age.
Opening that cell takes 44-45 ms, and replacing its manifest of 318 kB takes 4.8-5.1 ms.

### A long outage

```sh
make bench-long-outage    # and with SCENARIO_FLAGS='-downtime 20s'
```

A follower of a cell of 300 MiB misses one overwrite of each key, with a retention of an hour. Three nodes and the client shared three CPUs with other work,
so only the traffic is comparable. It is a multiple of the missed values, and that of 14cca3b grows with the retained history.

| Downtime | 14cca3b | d4d770a |
| --- | --- | --- |
| 20 s | 3.15, 3.29, 3.17 | 1.06, 1.08, 1.07 |
| 5 minutes | 3.15 | 1.09 |

## Compression

A node with TLS [compresses nothing](../docs/security.md#limits-of-the-protection), so the first column applies to it.

```sh
TMPDIR=/dev/shm go test ./internal/storage/history -run '^$' -bench WorkloadFiles
go test ./internal/frontend/grpcapi -run '^$' -bench ScanPage
```

These are medians of three runs on two CPUs, weighted over the classes of the control-plane workload, with the code of 4d2ecd8. That commit can turn compression off.
[The journal](compression.md) has the other variants, and runs of a shorter main job, whose p99 and CPU did not rise.

| Figure | Uncompressed | S2 |
| --- | --- | --- |
| History files, and so replica copies, bytes per key | 232 | 143 |
| CPU per key to write a base; to read the files at a restart, ns | 362; 224 | 584; 246 |
| CPU of a snapshot get; of a scan of 200 rows, µs | 22; 139 | 27; 145 |
| Scan pages, bytes per row | 278 | 147 |
| CPU per row to encode; to decode a page, ns | 66; 128 | 326; 214 |
| Incompressible values: CPU per key to write a base; per row to encode a page, ns | 507; 70 | 663; 400 |

## Bulk commands

```sh
make bench-bulk KEYS=2500000 CELLS=24 CPUS_PER_NODE=4
```

Rows have 177 bytes. Each figure covers the whole command, with its check of the input (063037e). This version also
[sorts a shuffled file](../docs/bulk.md#import) that has key groups, which these figures omit.

| Command | Million rows/s | Target | Met | Peak memory of the client, MiB |
| --- | --- | --- | --- | --- |
| `backup` | 4.33, 4.77, **3.99** | 1 | Yes | 146, **168**, 151 |
| `restore` | 1.19, 1.23, **0.95** | 1 | In two runs | **296**, 295, 295 |
| `import`, sorted CSV | 1.24, 1.18, **1.14** | 1 | Yes | **394**, 374, 336 |
| `import`, shuffled JSON Lines | 1.07, 1.10, **1.04** | 1 | Yes | 328, **354**, 338 |
| `scan --output json`, one process | **2.47**, 3.01, 2.53 | | | 45, 42, 44 |
| `scan --output csv`, one process | **1.95**, 2.12, 2.01 | | | 44, 43, 45 |

A load is slower on a virtual machine that has never used its memory. Other inputs had one run each, the first at 2805e7e and the others at 73d29e3. The client's memory stayed below 335 MiB.

| Million rows/s | Flags, in `SCENARIO_FLAGS` | `backup` | `restore` | `import`, sorted | `import`, shuffled |
| --- | --- | --- | --- | --- | --- |
| 2M JSON documents, with skewed keys in one cell | `-documents -shuffled-csv` | 2.56 | 0.78 | 0.73 | 0.67 |
| 5M values of 16 bytes, `CELLS=1` | `-value-bytes 16` | 4.52 | 1.15 | 1.41 | 0.99 |
| 100,000 values of 4 KiB | `-value-bytes 4096 -shuffled-csv` | 0.11 | 0.040 | 0.039 | 0.037 |

The disk that the three nodes share limits a load to 170-330 MB/s of rows, of which it writes six times the size. On this virtual machine, the first access to new
memory takes up to half of the nodes' CPU time. [The journal](bulk-writes.md#the-roofline) has both limits.

```sh
make bench-load KEYS=6000000 CELLS=400 SCENARIO_FLAGS='-nodes 12'
```

Twelve unpinned nodes on this machine load the keys of the main job at 2.23, 2.17 and **2.13** million rows/s (063037e). Until the load ends, a row costs all nodes together
520 bytes of network, 490 bytes of disk and 8.0 µs of CPU.

## Placement

Growth is three runs of `make bench-grow CELLS=96 CPUS_PER_NODE=1 KEYS=1000000 RATE=100000 WARMUP=5 DURATION=70`. Unequal nodes are one run of
`make bench-balance CELLS=96 CPUS_PER_NODE=2 KEYS=14000000 RATE=150000 WARMUP=120 DURATION=120`. Both used the balancer of 0301f4b on half of one
machine; [the journal](balancer.md#moves-that-never-ended) compares them with its predecessor. Replacement is one run at cb47cfd on
separate virtual machines, with the steps of `make bench-replace`. No request failed, and no answer was wrong.

| Scenario | Figure | Measured | Target | Met |
| --- | --- | --- | --- | --- |
| From 6 to 12 nodes of 1 core | Time until every node's CPU is within 15% of the mean, s | 30, **40**, 40 | 180 | Yes |
| | p99 in the worst window of 10 s, relative to that before | **1.9x**, 1.7x, 1.7x | 2x | Yes |
| Three nodes of 1 core and three of 2 | Share of the data that moves copied during the load | 0.8% | 10% | Yes |
| | Moves of replicas or leaders in 4 minutes of traffic | 0 | No replica move after 2 minutes | Yes |
| One of 3 nodes of 4 cores destroyed; 24M keys, 8.0 GB in memory and 12 GB of files; 30,000 requests/s | Time from being declared dead to three replicas | 86 s | 120 s for 5 GB | Yes |
| `make bench-move KEYS=50000`, on one machine with emulated delays | Longest write, ms | **541**, 436, 435; no write lost or repeated | 2,000 | Yes |

On six machines of one core, `cutline check` passed with 275,000 operations while the cluster grew from three nodes, one machine was destroyed and another decommissioned.

## Several regions

`control-plane.json` at its full length with `--keys 3600000 --rate 92000`, one run each. Both served 12,000 writes/s and 80,000 reads/s,
with no error in 27.6M requests and no late scan.

| Cluster | Write p50; p99, ms | Read p50; p99, ms | Cut lag p99 of the worst region, ms |
| --- | --- | --- | --- |
| `cutline dev --regions 6 --nodes-per-region 3 --cells 96`, on 20 CPUs with the generator (e65b6ce) | 3.8; 10.3 | 2.5; 8.0 | 290; the delays alone take 270 |
| Nine 2-core machines in three regions, 70 to 140 ms apart (26c9e2c) | 27; 73 | 20; 67 | 329 |

With `--retention 2m`, the 18 local nodes together stayed at 9.0-9.7 GiB of memory and 8.8-9.8 GiB of disk from the third to the
twentieth minute. That run used an early version, whose WAL had half the size. An 8-minute run of c4ff346 stayed at 10.4 GiB and 8.4-9.1 GiB from the third minute.

### Global keys

`make bench-local-reads bench-voters` emulates the delays of `regions.json`. The runs shared their machine with other work; the journal has the methods for [reads](bounded-reads.md#figures)
and [voters](voters-across-regions.md).

| Figure | Result | Target |
| --- | --- | --- |
| A mirrored get with a bound of 2 s: p50, ms; CPU, µs | 0.12-0.16; 2.2-5.1 | Those of a local get: 0.22-0.29; 2.9-5.6 |
| Such gets that needed the voters | 3 of 4.8M | 0.1% |
| A write to voters in three regions, one caller: p50; p99, ms | 73-74; 74-78 | 80 |
| The same with 10,000 callers | 81-87; 94-118 | 80 (missed) |
| Write outage after the loss of the leading region, ten runs, s | 1.9-2.0 | 3 |

## Cuts at scale

All runs have the delays of the six reference regions, which alone cause a cut lag of 270 ms. [The report path](../docs/cuts.md) describes the design, and
[the journal](cut-reports.md) the alternatives.

### 2,400 cells on one machine

```sh
make bench-cuts CELLS=2400 RATE=12000 WARMUP=3
```

18 nodes, with 5 writes/s for each cell. Each fault lasts 4 s, and gives about 175 lag samples in each region. Lags are those of the worst region. The hypervisor withheld no CPU time
in run 1, and seven CPUs in run 2; in run 3 that was not recorded. Runs 1 and 2 are of f814e5e, and run 3 of 80eb01a. Misses are bold.

| Figure | Run 1 | Run 2 | Run 3 | Target |
| --- | --- | --- | --- | --- |
| Cut lag p99, ms | 299 | **342** | 303 | 310 |
| Messages/s into the root leader; into an aggregator | 1,623; 400 | 1,608; 394 | 1,623; 400 | 2,400; 8,000 |
| A region cut off: p99 of the others, ms | 305 | 336 | 293 | 10 more |
| Its writes readable everywhere after the recovery, s | 0.74 | **1.04** | **1.05** | 1 |
| 400 cells without a majority: p99 of the others, ms | 289 | 333 | 312 | 10 more |
| Their writes readable everywhere after the recovery, s | 0.75 | 0.77 | 0.77 | 1 |
| An aggregator paused: p99, ms | 302 | 357 | 309 | 100 more |
| Root leader killed; its region cut off: highest lag, s | 0.77; 1.53 | 0.86; 1.67 | 0.80; 1.56 | 2 |
| That region's writes readable everywhere after the recovery, s | 0.76 | 0.75 | **1.03** | 1 |
| Leadership back after the leader's restart, s | 4.7 | 4.7 | 4.7 | Returns |
| Idle CPU of the median; the busiest node, % of a core | 7.6; **11.0** | **13.8; 19.5** | **15.4; 22.2** | 10 |
| 40,000 streams of cuts on the other 17 idle nodes: all started, s | 1.1 | 1.6 | 98% in 4 | |
| Calls/s to the root leader with them; without | 1.2; 1.0 | 1.1; 1.0 | 0.9; 1.1 | No more |
| Start until every cell has a leader and is in a cut, s | 4.1 | 6.3 | 8.0 | 10 |
| Leader changes in that start, transfers to the preferred leaders included | 2,923 | 3,424 | 3,315 | No storm |

The times after a recovery include the writes of its first 0.5 s, so they cannot be much below 0.75 s. Idle CPU time is mostly [thread wake-ups](wake-ups.md), and includes the emulation of the delays.

With three nodes in a region, one cell cannot fail alone. `TestStragglersDoNotDelayOtherCells` simulates a slow, a paused and a divided cell, and requires a rise of at most 10 ms.

### Readers of cuts

```sh
make bench-cut-readers CELLS=2400 RATE=12000 WARMUP=1 CPUS_PER_NODE=1 SCENARIO_FLAGS='-clients 256'
```

The same 18 nodes, on one CPU each, with 4,608 clients that ask for all 2,400 ranges of a cut. One run of dfd1a21.

| Figure | Without readers | With readers |
| --- | --- | --- |
| Cut lag p50; p99, ms | 283; 306 | 285; 335 |
| Cuts/s | | 183 |
| Answers/s, within the [budgets](../docs/cuts.md#budgets-of-a-root-replica) of seven replicas | | 48 |

### Emulated cells

```sh
go run ./tests/cutscale -warmup 2s -duration 4s -cells 24000
```

**These cells are synthetic**, with 1,250 writes/s each. The root replicas and the aggregators of 240 nodes are real. The root leader receives 1,540 messages/s at every size, and the delays are
emulated outside its process. One run of 80eb01a for each size, unless stated.

![Root CPU, log size and cut lag against the number of emulated cells](root-against-cells.svg)

| Cells | Root leader CPU, % of a core | Log bytes per cut | Cuts/s | Lag p50; p99, ms |
| --- | --- | --- | --- | --- |
| 2,400, three runs | 31, 31, **34** (target 25: missed) | 510, 507, **521** (target 1,000) | 200 | 289, **292**, 290; 298, **299**, 299 |
| 8,000 | 43 | 1,391 | 200 | 290; 297 |
| 24,000 | 76 | 3,880 | 199 | 295; 355 |
| 72,000 | 124 | 10,220 | 120 | 315; 342 |
| 240,000 | 134 | 50,339 | 13 | 542; 683 |

From about 72,000 cells the leader's event loop is saturated, and seals fewer cuts.
[The journal](wake-ups.md#the-root-leader) has a profile. At 200 writes/s per cell fewer positions are rounded, and 2,400 cells take 2,661 bytes per cut and 38% of a core.

### One-core machines

486 servers in six regions, 2,400 cells and `workloads/uniform-writes.json` at 4,800 writes/s, with TLS; one run of f2cdee18. Traffic passes through tunnels on the machines' own cores.
The target of 1,000 machines is unproven.

| Figure | Result | Target |
| --- | --- | --- |
| Cut lag p99 of the worst region, ms | 502 | 600 |
| The same beside one `cutline check --max-records 1000000` in each region | **4,297** | 600 |
| The highest lag then | 5.3 s | Cuts never stop |
| The six checks | All passed, conclusively | |

## Many machines

Each region has 12 servers: eight-core virtual machines that run `control-plane.json` with TLS and 2-minute retention. They tunnel their
traffic on their own cores, which takes about 1.3 of each, and their hosts withhold up to half of their CPU time. Each figure is one run, and no answer was wrong.
[Benchmarking](../docs/benchmarking.md#many-machines) has the commands; the flags below are those of `scripts/machine.sh run`. [The journal](peak-on-machines.md) has every run.

### One region

This is one sixth of the job: 150M keys and 400 cells, with `--rate 3833333 --clients 6667 --warmup 15 --duration 75` and eight generators, at 78f1b917. The hosts were quiet.

| Figure | Result | Target | Met |
| --- | --- | --- | --- |
| Rate | 500,000 writes/s and 3.34M reads/s | All that is offered | Yes |
| Errors; late scans | None | None | Yes |
| Longest write outage | 0.45 s | 1 s | Yes |
| Write; read p50 and p99, ms | 56 and 124; 42 and 101 | A p99 of 80 | No |
| Saturated, with `--in-flight 700000` for 5 s and no large scans, million requests/s | 8.03, 7.75, **7.42** | 9 | No |

### Six regions

The unscaled job: 900M keys, 2,400 cells, 40,000 clients and the delays of `regions.json`, on 576 server cores, with `--rate 23000000` for 5 minutes. It ran at 91c948f2 with 48 generators,
and a server had 1.2 cores of steal on average. **It does not meet its targets.**

| Figure | Result | Target |
| --- | --- | --- |
| Million writes/s; reads/s | 2.95; 19.8 | 3; 20 |
| Errors | 0.88%: over half in generators that fell behind, a fifth beside a server with 5-6 cores of steal, and 7% from two full disks of 25 GB | 0.01% |
| In-region write; read p50, ms | 93; 72 | |
| Cut lag p99 by writer region, ms | 646-1,032 | 500 |
| Late scans | 3 of 3,000 small ones; 225M policies took 100 s | None |
| `cutline check` beside the load | No violation, but inconclusive | |

A killed root leader was replaced in 0.3 s. While a server was silent for 15 s, its region failed several percent of its requests. At 68a1f89d, a region that was cut off for 60 s kept serving its local load.

## Roofline

These costs are derived from the runs above. Cores are the CPU time of the three nodes divided by the duration of the traffic, warm-up included.

| Load | Million requests/s | Cores, of 12 | CPU per request, µs |
| --- | --- | --- | --- |
| The main job (2c8d49c) | 0.92 | 9.6-9.7 | 10.5 |
| Twice its rate (ed0d89d) | 1.83 | 10.3-10.5 | 5.7 |
| read-mostly, saturated (ed0d89d) | 4.25-4.55 | 10.3-10.5 | 2.3-2.5 |
| write-only, saturated (ed0d89d) | 0.96-1.09 | 8.9-9.1 | 8.3-9.5 |

- **CPU.** Batches grow with the backlog, so the cores in use say little about the remaining capacity. At the cost per request of the saturated read-mostly runs,
  which have the same share of writes but no lists or scans, the main job would take 2.2 cores.
- **Latency.** A minimal program with only the sockets, replication, syncs and a simulated CPU cost of the main job ran for 10 s before each of its three runs. Its write p99 was
  **5.3**, 2.7 and 2.8 ms, which is 30-49% of Cutline's. That program is not in this repository, and has no history, scans or elections.
- **Write-only.** A put of 176 bytes is written to the WAL and to a delta on three replicas: 1.06 KB before compression and merges. In earlier measurements the shared disk sustained
  1-2 GB/s, which allows 0.9-1.9M puts/s.

[The journal](saturation.md) has the limits of both saturated workloads.

## Leases

These are from commit ce75acb, which precedes 7bd288b and the later fixes of expiry, with three nodes of four cores on one 32-core AMD EPYC machine. Each figure of a list is one run. The main job
runs at 460,000 requests/s on 3M keys, and each ratio is its p99 with the leases or expiries over its p99 without them.

| Scenario | Result | Write p99 | Read p99 |
| --- | --- | --- | --- |
| `expiry-delay`: 5,000 keys per second, half of them with a lease | A watch has each deletion 251 to 305 ms after the deadline; the p99 is 298 and 299 ms. | | |
| `renewals`: 1M leases in 12 cells, each renewed every 10 s | None expires. | 0.99x, 1.34x | 1.00x, 1.23x |
| `renewals`: the same, directly after one cell has granted them all in 16 s | None expires. The cell is still splitting. | 2.42x | 1.78x |
| `mass-expiry`: 1M keys of one cell with one deadline | All are deleted after 20.3 s. | 1.07x | 1.01x |

```sh
go run ./tests/benchmarks -cpus-per-node 4 -rate 5000 -duration 5s expiry-delay
flags='-cpus-per-node 4 -cells 96 -keys 3000000 -rate 460000 -warmup 1s -leases 1000000'
go run ./tests/benchmarks $flags -duration 10s -lease-cells 12 renewals    # or -lease-cells 1
go run ./tests/benchmarks $flags -duration 21s mass-expiry
```

## Mirrors and recovery

```sh
make bench-mirror KEYS=3000000 RATE=920000 CELLS=192 CPUS_PER_NODE=4 WARMUP=2 DURATION=6
make bench-recover KEYS=3000000 RATE=920000 CELLS=800 CPUS_PER_NODE=4 WARMUP=1 DURATION=6
make bench-incremental KEYS=3000000
```

Three runs of the first two at bde27bf, on one 32-core machine. Two regions of three four-core nodes share its disk, and are 35 ms apart one way. The first has half of the
cells, and a majority of the root. The third run of `bench-mirror` had 49 CPU seconds of steal, and the others 3 and 1. All these runs precede 7bd288b.
A recovery of cells in this version takes about a second longer, and its first write also waits for a second voter.

| Figure | Runs | Target |
| --- | --- | --- |
| Entries that a mirror applies within 64 ms of their proposal | 100.00% in each | 99% within 135 ms |
| Write p99 without a mirror, before and after the other phases, ms | 15.2 and 16.1; 16.6 and 14.5; 19.4 and 20.3 | |
| With a healthy mirror, over the mean of those two | 1.12, 0.85, 1.82 | 1.1; not shown, since runs vary by more |
| With a mirror whose replies take 1 s | 1.23, 0.97, 1.66 | 1; the same |
| With a mirror that is cut off | 1.19, 1.00, 1.72 | 1; the same |
| Resident memory of a source node then, and without a mirror, GiB | 2.2, and 2.1 to 2.3 | Bounded |
| From the first command until the root has a leader, s | 5.6, 6.4, 5.6 | |
| Until each of 400 cells has accepted a write, s | 9.7, 10.9, 9.6 | 60 |
| Until each has three voters, s | 16.4, 17.4, 16.1 | |
| Start of the lost interval before the kill, median cell, ms | 9, 13, 7 | |
| The same for the worst cell; an idle one commits once a second | 894, 455, 825 | 1,000 |
| Failed or different reads of an earlier cut meanwhile | 0 of 3,160 | 0 |
| Incremental backup after 1% of the keys have changed (one run, cc38a04) | 0.91% of 588 MB; equal digest | 3% |

Both runbooks were followed once at 950d5e4, with TLS on nine two-core machines in three regions that were 70 to 100 ms of round trip apart, with 92 cells and 400,000 keys.
Step 7 in its present form has run only on one machine.

| Loss | Result |
| --- | --- |
| Two disks of one region, and two of three root voters | The root took 6.1 s, and 44 cells 4.7 s. None of 979 writes to another region failed. |
| The three machines of a region, with four writers | 24 cells took 4.2 s, and one without a mirror was restored. None of 287 acknowledged writes was lost, and an earlier cut read the same before, during and after. |

## Overloaded puts

```sh
TMPDIR=/dev/shm make bench-put-overload CELLS=24 CPUS_PER_NODE=1 DURATION=7 RETENTION=5s SCENARIO_FLAGS='-clients 6 -value-bytes 8192 -load-factor 4'
```

Three 1-CPU nodes and six Go clients run on one AMD EPYC machine, with the data on tmpfs. Capacity is the rate of a closed loop in the same run. Each list of values holds three
runs. The rows at 4x are from 2c8d49c. The others precede the [event loops](../docs/event-loops.md), and are from an unpublished variant of 33c79cc.

| Value, load | Goodput, % of capacity (target 90) | p99 from 2 s after the end, ms | Refusal p99 from the fourth second on, ms (target 50) |
| --- | --- | --- | --- |
| 128 B, 2x | 85, 117, 102 | 29, 13, 15 | 601, 539, 411 |
| 128 B, 4x | 91, 95, 87 | 18, 19, 13 | 205, 134, 174 |
| 128 B, 10x | 95, 80, 107 | 286, 1,602, 765 | 3,118, 3,886, 4,323 |
| 8 KiB, 2x | 70, 94, 93 | 20, 13, 7 | 233, 1,439, 487 |
| 8 KiB, 4x | 192, 183, 207 | 15, 13, 6 | 2,450, 2,238, 2,470 |
| 8 KiB, 10x | 89, 100, 96 | 17, 11, 17 | 115, 214, 74 |
| 256 KiB, 2x | 115, 92, 87 | 12, 245, 11 | 65, 167, 2,035 |
| 256 KiB, 4x | 116, 140, 129 | 21, 15, 47 | 102, 152, 184 |
| 256 KiB, 10x | 87, 88, 93 | 10, 14, 13 | 90, 92, 47 |

- The p99 before the overload was 10 to 32 ms. Latency counts from the time at which a put was due, and includes the client's waiting and retries.
- At 128 B and 10x, five CPUs had to submit over 4M puts/s, and probably ran late. Only that row had failures later than 2 s after the end.
- One run at 8 KiB and 10x had 8 changes of leader, and two at 256 KiB and 4x had 1 and 2. No closed loop had a failure.

### Refusals and a light client

These are the same runs at 4x. A probe sends a ninth of the capacity over frames without retries, so it measures the refusals of the node alone. A seventh Go
client sends 200 small puts/s. It had no failure, but it misses its target of twice its earlier p99, and the node misses the refusal target of 50 ms.

| Value | Capacity, thousands of puts/s | Refusal p99 of the node, ms | Through the Go client, ms | p99 of the light client before; during, ms |
| --- | --- | --- | --- | --- |
| 128 B | 435, 411, 411 | 249, 182, 125 | 956, 791, 927 | 18, 14, 17; 429, 472, 442 |
| 8 KiB | 11.1, 10.8, 9.4 | 198, 655, 269 | 2,405, 2,910, 2,301 | 25, 49, 163; 592, 520, 548 |
| 256 KiB | 0.76, 0.64, 0.75 | 164, 108, 138 | 1,564, 1,479, 1,766 | 13, 15, 15; 325, 361, 365 |

At 8 KiB the closed loop reaches only half of what the overloaded nodes serve, which inflates the share of that row. The cause is unknown.
Commit 1b16a53 had capacities of 14,000 to 31,000 puts/s, in runs that did not alternate with these.

### A hot or stalled cell

```sh
TMPDIR=/dev/shm make bench-hot-cell bench-stalled-cell CELLS=24 CPUS_PER_NODE=1 RETENTION=5s SCENARIO_FLAGS='-value-bytes 8192'
```

Six 1-CPU nodes serve 2,000 small puts/s to the other cells, through the leader of the affected cell. None of these failed in three runs of 1b16a53. A stalled cell
meets the target of twice the earlier p99, and a hot cell does not.

| Affected cell | p99 of the others before, ms | In the first 5 s | In the next 10 s | Changes of leader |
| --- | --- | --- | --- | --- |
| Stalled, with both followers paused | 5.3, 5.2, 5.3 | 6.9, 7.8, 38 | 4.3, 4.3, 4.5 | 5, 6, 6 |
| Hot, 8 KiB at 4x | 5.4, 5.6, 5.6 | 86, 101, 118 | 102, 90, 127 | 0, 0, 0 |
| Hot, 128 B at 4x | 5.2, 5.2, 5.8 | 74, 81, 95 | 78, 75, 87 | 9, 5, 6 |
