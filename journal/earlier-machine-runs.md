# Earlier runs on separate machines

[Later runs](peak-on-machines.md) have replaced these figures.

## One-core machines

54 servers in six regions, 2,400 cells and `workloads/uniform-writes.json` at 1,200 writes/s; one run of 80eb01a. Traffic passes through tunnels on the machines' own cores, processors differ by
up to a factor of 2, and the root leader's machine was saturated. Four runs of `cutline check --max-records 1000000`, each on its own machine, read cuts during all faults but the end of the last. Each fault lasts about 10 s.

| Figure | Result | Target |
| --- | --- | --- |
| `cutline init`, s | 8.6 | 10 |
| Cut lag p50; p99 without the checks; with them, ms | 341; **500**; 378; **726** | p99 310 |
| Cuts/s without the checks; with them | 52-62; 23-57 | |
| Messages/s into the root leader; into an aggregator | 1,430; 610 | 2,400; 8,000 |
| Calls/s to the root leader without the checks; with them | 19-22; 21-29, and up to 640 in the 30 s after they and the last fault ended | |
| Root leader's process, % of a core; idle | 19; 11 | 25 |
| Two nodes paused: ranges named as lagging; p99 of the other regions, ms | 62; 669 | 10 more |
| Aggregator paused: p99 of its region, ms | 612 | 100 more |
| Root leader killed; its region cut off: highest lag, s | 1.6; **2.4** | 2 |
| A region cut off: p99 of the others, ms | 589 | 10 more |
| Its writes readable everywhere after the healing began, s | **2.7** | 1 |
| The four checks | All passed, conclusively | |

The generators got no wrong answer, and errors only in the region of the paused nodes.

The only run with 960 servers, at 8c97c5c with the change of 824ae61, preceded the [budgets for requests for cuts](../docs/cuts.md#budgets-of-a-root-replica). At 9,600 writes/s its lag p50 was 501 ms and its p99 **1,534 ms**, with 1,187 messages/s into the root leader and 1,788 into an
aggregator. Four checks then **stopped the cuts** for most of six minutes; they found no violation, and were inconclusive. That size was not repeated.

## Many machines

Each region has 12 servers and 12 generators: eight-core virtual machines that run `control-plane.json` with TLS and 2-minute retention. They tunnel their
traffic on their own cores, which takes about 1.3 of each, and their speed differs by up to a factor of 2. Each row is one run, and no answer was wrong.
[Benchmarking](../docs/benchmarking.md#many-machines) has the commands; the flags below are those of `scripts/machine.sh run`.

### One region

This is one sixth of the job: 150M keys and 400 cells, with `--rate 3833333 --clients 6667 --undivided-scans`, for 5 minutes. The commit is 2c8d49c, and the run had ten generators.

| Figure | Result | Target | Met |
| --- | --- | --- | --- |
| Creating the cluster and loading the keys | 60 s | 90 s | Yes |
| Rate | 499,000 writes/s and 3.33M reads/s: 5,196 writes/s per core | All that is offered | Yes |
| Errors | None | 0.01% | Yes |
| Longest write outage | 859 ms | 1 s | Yes |
| Changes of leader | 107, while leaders left slow links and saturated nodes | None | No |
| Write; read p50 and p99, ms | 61 and 183; 44 and 156 | A p99 of 80 | No |
| One reader scans 37.5M policies | 97 s | | |
| Saturated, with `--in-flight 700000` for 20 s (cf0950d, on other machines) | 5.21M requests/s | 7.7M | No |

On those other machines, 16e7f56, which batches by timers, saturated at 6.29M requests/s, and had a write p99 of 137 ms at 3.83M.
[The journal](large-regions.md) compares the two, also at low rates.

### Six regions

The unscaled job: 900M keys, 2,400 cells, 40,000 clients and the delays of `regions.json`, on 576 server cores, with `--rate 23000000`. The code is that of
1b16a53 with the two commits that end at ec27dd6. It precedes the event loops and the [credit for appends](../docs/flow-control.md#replication). **It does not meet its error target.** [The journal](congested-networks.md#the-full-peak) has the causes.

| What | Result | Target | Met |
| --- | --- | --- | --- |
| Throughput for 5 minutes, with all scans | 2.93M writes/s and 19.7M reads/s; 1.6% errors; 2 late scans. Three regions had at most 0.006% errors, and the others 1.9-5.6%, with write outages of up to 163 s. | 3M and 20M; 0.01%; none | No |
| The same with `--rate 18400000 --duration 50` | 2.40M writes/s and 16.0M reads/s without an error, at a write p99 of 224 ms and a cut lag p99 of 535 ms | | |
| In-region write p99 | 223, 310 and 549 ms for the median generator of those three regions. The p50 of all regions is 96 ms. `tests/networkfloor -rate 320000 -connections 55 -interval 4ms` had a p50 of 80 ms in one region, and left over 1% unanswered. | 200 ms | No |
| Cut lag p99 | 1,862 ms | 450 ms | No |
| All 225M policies at one cut | Scanned in 80 s. `cutline verify` found equal digests on all replicas in 28 s. | 120 s | Yes |
| A server fails silently | Its region's p99 reached 1.6 s in one second, and was normal after 5 s. The outage of its keys was not measured separately. | 1 s; 10 s | Only the recovery |
| A region is partitioned for 60 s | It kept serving about 3.6M requests/s, but failed over 1% of its local ones in many seconds. Cuts went on elsewhere, at a lag p99 of 1.7 s. Its writes were in cuts 4 s after healing; some of the next 12 s took over 10 s. | 5 s | Partly |
| `cutline check --duration 125s` beside those two faults | Conclusive, without a violation in 21,803 operations and 22,482 snapshot reads | | Yes |
| Saturated, with `--in-flight 2400000 --duration 15` and no large scans | 3.20M writes/s and 21.5M reads/s without an error, at a write p99 of 245 ms | Toward twice the peak | 1.07 times |

The bottlenecks are the processors of the slowest servers, and single links between two servers that carry only about 5 MB/s.
