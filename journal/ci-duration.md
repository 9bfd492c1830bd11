# The duration of CI

**Problem.** `.ci/run` took 34 minutes on 32 cores without cached results. It must stay well within 30, with every check unchanged.

## Where the time went

The script had two lanes, and both were critical. These are the seconds of two runs.

| Real-time lane | Run 1 | Run 2 | CPU-bound lane, at idle priority | Run 1 | Run 2 |
| --- | --- | --- | --- | --- | --- |
| `test-units` | 76 | 62 | `lint-python` | 22 | 4 |
| `test-portable-poller` | 12 | 12 | `analyze` | 76 | 68 |
| `test-clusters` | 246 | 232 | `test-race-models` | 961 | 489 |
| `test-comparison` | 49 | 46 | `test-simulation` | 436, and failed | 807 |
| `test-race-units` | 137 | 131 | `test-mutations` | 471 | 403 |
| `test-race-clusters` | 721 | 704 | | | |
| `test-upgrade` | 126 | 123 | | | |
| `test-known-bug-scripts` | 107 | 108 | | | |
| `test-power-loss` | 23 | 24 | | | |
| `test-promises-plain` | 374 | 278 | | | |
| Sum | 1,871 | 1,720 | Sum | 1,966 | 1,771 |

## Changes

Only the figures in the second column were measured, on single packages of a busy machine. The savings are computed from them and from run 2.

| Change | Measurement | Expected saving |
| --- | --- | --- |
| `analyze` and `test-race-models` have their own lane. | The latter mostly waits for one package, whose tests are serial, and so left the other cores idle. | Up to 560 s of the CPU-bound lane |
| The simulation may use a quarter of the memory, from 6 to 24 GiB, instead of 6 GiB. | Five of the heaviest tests have a live heap of over 6 GB together. They took 230 CPU-seconds and 13 collections instead of 355 and 65, in one run each, side by side. | At most the quarter of its 91 CPU-minutes that the collector took |
| Upgrades, the scripts of known bugs, the power loss and the comparison run beside the promise check, from 24 cores. | They take 301 s together, and the promise check needs 12 cores. | 278 s of the real-time lane |
| The test of 2,000 namespaces is parallel. It asserts no time. | It ran alone for 37 s before all other tests, and for longer with the detector. | Over 70 s |
| The binaries are built while the other programs are installed. | None | Up to a minute |

The whole run should then take about 25 minutes. No whole run has confirmed that yet.

## Rejected

- **12 clusters with the race detector at once, instead of 8.** Such a test uses 1.1 cores on average, so that should have saved 210 s. In one run beside other work, the stage still took 718 s,
  and `TestAuditFindsChangeWithinFlood` failed because a node saved a revocation too late.
- **16 or more clusters with the race detector.** With 1.5 cores for each, on a machine whose load average was over 100, 2 of 51 tests exceeded a timeout. In one of them, a node logged nothing for 32 s.
  Without the detector and with 0.4 cores for each, 1 of 133 had too few successful requests for a conclusive history.
- **The mutations beside the simulation.** Each can use all cores, so that gains only their tails, and brings the processes of the mutations nearer to their timeout.
- **Optimizing the simulation's code.** Its profile is flat. The hottest function outside the runtime, the scheduler's `popEvent`, has 2.8% with its callees.

## What is left

Each list of scripted mutations builds its own binary of the simulation. One binary for all lists would save most of those builds. Go starts parallel tests in no useful order, so a long cluster test can still start last.
