# The cost of the correctness fixes

[The comparison with 7bd288b](../docs/performance.md#against-7bd288b) has the current figures, and each file in [bugs/](bugs) the cost of its fix. Nothing was tuned for it.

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
