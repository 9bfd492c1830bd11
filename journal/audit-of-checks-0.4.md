# The failing, loosened and missing checks of release 0.4

An audit of the tests from 14cca3b to a6f3282a found twelve groups of such checks. This is the state of each in release 0.5. [Another file](changed-checks-0.5.md) reviews the checks that 0.5 has changed.

## Failures

| Finding | State |
| --- | --- |
| Seeds 501069, 501667 and 502996 of `TestRandomFaults` failed. | **Fixed** at their causes: [an early expiry](bugs/ttl-in-excluded-time-expires-early.md), [a wrong step of the test](bugs/fault-step-stalls-majority-of-split-child.md) and [a hung link](bugs/forwarding-link-hangs-after-bounded-get.md). All three pass at ae64f4ee, where they are drawn anew, so their fixed scenarios are the evidence. |
| Two overload tests passed only through their schedule. | **Open**, and among the known issues. With a slow majority, 5 of 40 seeds exceed 2 s, by at most 0.12 s. The stall of a large put is [not traced](cpu-shortage.md#overload-and-hot-cells). Both tests still run one seed, which any change of the schedule can turn into a failing one. |
| Seed 242 of `TestRandomDisasters` lost a pin to a returned majority of the root. | **Fixed** [in the product](bugs/restarted-root-majority-acknowledges-dropped-changes.md). The test is unchanged, so lost nodes may still return in isolation. Seeds 200 to 299 pass at ae64f4ee, and 1 to 60 at b236e5b1. |

## Loosened checks

| Finding | State |
| --- | --- |
| Reads and feeds of lost cuts were excused at any time. | **Restored.** The simulation fails once a node serves a cut whose loss it knows. The checker refuses one after `Recovery.KnownAt`, which the test of a recovered root on real processes sets. |
| Three deliberate faults were deleted or demoted. | **Restored, in scenarios.** The two that guard reads must cause a safety violation there. `TestRandomFaults` still [reaches none of them](deliberate-faults.md#three-faults-that-only-scripted-tests-catch). |
| `TestRecoveredRootPinsNoSnapshotOfLostPinDeletion` lost its precondition, and avoids a bug with an extra pin. | **Half restored.** It waits for the collection again. The pin remains while `TestKnownBugFirstCutsOfRecoveredRootAreExpiredForReturningRegion` shows that bug. |
| The limit of `TestTwoPhaseCommitsAfterPartition` rose to 35 s. | **Restored** to 10 s. |
| The modes of the promise check run one at a time, because four at once had `recovery` violations. | **Not reproduced.** On four cores of a machine with a load of over 100, ten single runs passed, and so did the two largest modes at once. The cause of the earlier violations is unknown. |
| Six smaller reductions. | **Restored:** the pin in the test of automatic merges, both forms of the quick election, the names in the plan of lost pins, the transfers during a move, and the invalid retry in the Node.js example. The random busy split keeps 128 keys, because its search can be exponential; `TestSpanningCellSplitsUnderOverlappingPutsOfFewKeys` has 8. |

## What CI did not run

| Finding | State |
| --- | --- |
| Upgrades, the promise check, the real power loss and the scripts of known bugs. | **Added** to `.ci/run`. The promise check there found [starved copies](bugs/decommission-at-background-floor-exceeds-limit-of-promise-check.md). On four busy cores they took about 95, 240, 20 and 110 s, in 5, 8, 12 and 5 runs. The only failure there was [a late end of a lock's context](bugs/lock-context-outlives-late-timers.md). The other three modes of the promise check and `tests.TestRandomFaults -tls` still run only on request. |
| Expected failures were weak or missing. | **Partly restored.** Each test of a known outage requires its error. That of a slow majority also bounds the frequency and the length. The stalled watch still repeats until it shows; a test at four times its CPU speed must pass. The import repeats only after equal revisions. The entries marked † still have no test: they are figures of speed, or do not reproduce on demand. The unknown outcome of a large put and the `dev` cluster that is not ready occurred on one machine, and have no known cause. |

## Combinations that no random test had

Each new test is separate, so no earlier seed is drawn anew. The simulated ones passed at least 30 seeds each.

| Combination | Test | Deliberate fault | Seeds that catch it |
| --- | --- | --- | --- |
| A recovery just after a transfer | `TestRecoveriesJustAfterWrites` | `show_lost_interval_to_replayed_decision` | 11 of 12 |
| A recovery just after an etcd put | The same | `drop_uncommitted_tail` | 6 of 6 |
| Mirrors during merges and random faults | `TestMirrorsAmongMergesUnderRandomFaults` | `merge_into_cell_without_mirror` | 12 of 12 |
| Starts of reverts under random faults | `TestRevertStartsUnderRandomFaults` | `start_revert_at_time_of_node`, `start_revert_before_cells_reach_it` | 6 and 5 of 6 |
| Single broken links | `TestRandomBrokenLinks` | `relay_through_voter_without_leader`, `keep_write_on_paired_node_without_link_to_leader` | 8 of 8, and 12 of 12 |
| etcd responses of several pages among writes, on one cell without faults | `etcdapi.TestPagesAmongRandomWrites` | `read_pages_beyond_header`, `join_lease_keys_of_several_revisions` | Its one seed |

Each fault undoes a fix of 0.5, except `drop_uncommitted_tail`. A kept etcd write now [gets a new revision](bugs/replayed-etcd-write-reuses-acknowledged-revision.md) anyway, so only its value is compared.
`TestRandomBrokenLinks` found [one new bug](bugs/remote-requests-wait-at-paired-node-without-link-to-leader.md). The first test also has retention rules and range queries across recoveries.

**Still missing:** restores and the writes of reverts with power loss, I/O errors or wrong clocks, because the simulation runs neither; automatic merges, quotas, schedules, mixed feature levels and clock drift under
random faults; the conversion of namespaces, the etcd import and gateway; transactions, leases and feeds of the Go client in the simulation; and limited machines with random faults.
