# Changed checks of release 0.6

An independent review read the removed and edited lines of the tests, checkers, simulation helpers and deliberate faults from 4a555cb9 to e056c31b, except those of 62407d8e and 2bd7654c and of the
benchmarks. It asked whether each replacement is as strict, and whether each deleted test needed a node from before 0.5. Names without a package are in `internal/tools/simulation`.

## Looser, and tightened

| Check | Change | Verdict |
| --- | --- | --- |
| `tests.TestEarlierReleaseIsUpgradedUnderLoad` | A test with a complete rollback replaced it, with 12 clients instead of 48. | It is back with 48 clients, from 0.5. The rollback keeps 12: with 48 it passed once in 739 s, mostly in the check of the feeds, which took 7 GB. |
| `TestAsReportedFeedResumesDuringUpgrade` | Deleted. | It needed only a stored token, and `feed/reported_tokens.go` had no other test. It is back as `TestAsReportedFeedResumesFromTokenOfDefaultView`. |
| `TestLockFromBeforeUpgradeFencesItsHolder`, `TestCellWithLockFromBeforeUpgradeMerges` | `tests.TestEarlierReleaseLocksFenceTheirHoldersAfterUpgrade` replaced them, because only a binary of 0.3 still writes such locks. | It had two of the five kinds of lock. It now also has the updated, recreated and swapped ones, and updates each used lock after the upgrade. |

## Still looser

The locks of 0.3 still open after the upgrade of a stopped cluster, but the simulation can no longer create them. `cell.TestLocksOfMigratingCellKeepTheirFences`,
`cell.TestLeaseCommandsOfRelease03ReplayUnchanged` and the test above remain.

| Check | What is no longer tested |
| --- | --- |
| `TestLockFromBeforeUpgradeFencesItsHolder` | A fenced write that passes its check before the upgrade, and arrives after it; a further lock of such a holder |
| `TestRemainingKeyOfTxnFromBeforeUpgradeVerifiesOnlyItsOwnToken` | Two locks that one transaction has acquired on 0.3 |
| `TestTokenIsValidWhileHeldAndInvalidOnceLost` | Random steps before the upgrade. The number of steps and the model are the same. |
| `TestUpgradeOfStoppedClusterServesLocksWithoutRoot`, `TestContendedLocksSurviveUpgradeWithoutRoot` | The assertions are the same, but the locks from before the upgrade now have the current form. |

## As strict, or stricter

| Check | Change | Verdict |
| --- | --- | --- |
| `TestUnstartedChildOfCopyIsSourceOfGrandchild` | The parent gets two rounds of admission replies. | The assertions remain, and a new one requires that the child is not admitted. Without both `unstartedChildren` and `hasAssumedKeys`, the former and the new test lose the row in both seeds. Both pass without only `unstartedChildren`. The new one also fails without the reset of `voteFloor`. |
| `multiraft.TestRestoredReplicaRespectsWhatItMayHaveForgotten`, the admission scripts, `quorummodel` | A second round of replies. | The same votes are required. The model's replica no longer knows the committed membership, which a real one cannot know. |
| `TestFeatureLevelRisesOnlyOnFinalization`, `TestNodeStopsOnceItLearnsOfHigherLevel` | The level needs `upgrade finalize`. | New contract. A stopped and a rolled-back node still prevent the level, and the refusal must name them. |
| `TestRetryAfterRecoveryDuringUpgradeAppliesOnce` | Three seeds of a stopped upgrade replace three orders of a rolling one from 0.3. | That upgrade no longer exists. The assertions are the same. |
| `TestRootRecoveryWithSilentNodesOfEarlierReleaseRepeatsNoCutNumber` | It was a known bug. | It now requires the correct result. |
| `transport.TestHandshakeAdmitsPreviousReleaseOnlyAtMinimumLevel` | Seven cases instead of three. | Stricter. |
| The recorder's bounded reads, the audit check, changed addresses and feed partitions | Exemptions for earlier levels are gone. | Stricter. |
| The invariant of resumed merges, `etcdapi` sessions, `recovery` checkpoints, `placement` candidates, `node.TestCheckIdentityNamesTheMismatch`, `TestAuditLogFollowsUpgradeAndDecommission`, `TestGrantWithoutRegionGrantsNoLease` | The cases of earlier levels and clients are gone. | The code of those cases is gone too, and the others are unchanged. |
| The accounts of `grpcapi`, `stream`, `etcdapi`, `etcdhttp` and `replica` | They use `flow.NodeMemory`. | The limits have the same values, and the assertions are the same. |
| `heap.TestRuntimeLimitExcludesArenasAndLeavesRoomForGarbage` | 504 MiB instead of 564. | The test is new in this release, and the limit is lower. |
| `cli` outputs, CSV columns and sizes; `feed` histories; `bulk` manifests | New fields and forms. `1.5GB` is valid. | New contracts, still compared exactly. |
| The interval end of a restarted source | The time of the lost region is taken at the call of `recover`. | It has its original form again, without 5 s of tolerance. |

## Deleted with the support of nodes before 0.5

Each of these needs a running node or client of 0.4 or earlier, or a level that a running cluster can no longer keep.

| Package | Tests |
| --- | --- |
| `client` | `TestClientEnforcesMinRevisionOnEarlierRelease`, `TestRecoveryRefusesCoordinatorOfEarlierRelease` |
| `balancer`, `server` | `TestReturningNodeGivesNoReportToRelease03`, `TestRunningFeatureLevelIsLowestOfOtherMembers` |
| Simulation | `TestNearbyCellsWriteLeasedKeysAtDistinctRevisionsDuringUpgrade`, `TestEtcdTransactionOfOldestPeerIsRefused`, `TestNodeWithEarlierLevelUsesMigratedCells`, `TestContendedLocksSurviveRollingUpgrade`, `TestConfirmedCopiesWaitForUpgradeOfLastNode`, and `TestFrozenCellAwaitsAbortBeforeUpgradeIsComplete` with its mutation |
| `tests` | `TestEarlierReleaseSharesLocksWithUpgradedNode`, `TestEarlierReleaseConfirmsNoIgnoredRuleSetting`, `TestEarlierReleaseWithoutLockQueueServesWaiters`, `TestEarlierReleaseServesGetsAtASnapshot`, `TestEarlierReleaseRefusesRangeQueriesUntilUpgraded` |

## Quorum reads and deferred history

Separate independent reviews read the checks that 62407d8e and 2bd7654c have changed.

| Check | Change | Verdict |
| --- | --- | --- |
| `TestSlowNodeCampaignsLast` | The leader is killed once both followers have its whole log. Without that, 2 of 400 seeds fail on 4a555cb9, and 5 on 62407d8e, including the default one. | As strict. |
| `TestTTLRunsFromSlowCommitBelowRevisionOfCell` | The followers finish the previous put before their disks become slow. Without that, the setup fails in 3 of 1,500 seeds on 4a555cb9. | As strict. |
| `testdata/reads/claims.txt` | A leader that would have to wait makes no claim. | New contract. No case covers a change of the status during `ClaimLeadership`. |
| The traces of the order of apply | Followers return results too. | As strict. |
| `TestCopyOfLongHistoryConverges` | It runs below `FeatureLevelDeferredHistory`, because it needs a long copy. | As strict for that level. `TestDeferredCopyOfLongHistoryConverges` has the same history and load at the current one. There, workers that take 2 s for each task copy only 7 KB/s, so it makes them fast after 2 minutes. |

Three unchanged tests pass or fail with any change of timing, so a pass says little.

| Test | Observation |
| --- | --- |
| `TestTwoPhaseWritesOfManyComparedKeysStarveNoTxn` | 7 of 60 seeds fail, on 4a555cb9 and on 4e3d6796. Its default seed 2 failed on e056c31b. The cause [is fixed](bugs/chain-of-reservations-starves-transactions.md), and all 60 pass. |
| `TestFlowControlUnderOverload/262144B_at_2x` | With the first form of quorum reads, 2 of 6 seeds failed, and none on 4a555cb9. The goodput under overload was equal, at 67/s, but the initial capacity with which it is compared was 3% higher. At c0fa896b, 1 of 40 seeds fails: seed 17 has 62 puts/s against an initial 70. No seed fails at 4 or 10 times the capacity. In 24 later seeds, the goodput is 63-68 puts/s and the initial capacity 65.5-72.5, independently of each other. The three lowest goodputs have 23-40 MiB of flushes in their 6 s, and the five highest 0-19 MiB. **Open:** the bound of 10% lies within that spread. |
| `TestStarvedFollowerOfBusyRegionCanReplaceSilentVoter` | Its default seed had an outage of 1.07 s, against the limit of 1 s, while leaders sent sync notices to followers with a backlog. The mean of 30 seeds was 754 ms then, 697 ms without those notices, and 750 ms on 4a555cb9. 2 of 40 seeds failed at c0fa896b, and none since [slow voters relay later](cpu-shortage.md#a-silent-node). |

`TestBenchmarkMeasuresRealCluster`, which is new in this release, required a read p99 of 20 round trips beside a slow node, and 10% of slow reads. It failed once with 7.8 round trips, because reads no longer need a slow leader.
It now requires that p99 of the writes, and no share of slow reads. An independent review found that looser: at a round trip of 10 ms, the new bound repeats that of `write_ms`, and only a unit test covered slow reads.
A second run with a round trip of 40 ms, in which every read is slow, now requires both figures again.

`TestSlowMajorityKeepsOutageLimitInEachSeed` replaces `TestKnownBugSlowMajorityExceedsOutageLimit`, whose bug [is fixed](slow-nodes.md#most-nodes-slow). It allows none of the same 16 seeds above 2 s, instead of eight up to 3 s.
A simulated `Link` now also fails under a lookup fault on its existing name. An independent review found them stricter. The loop starts at seed 2, and `TestFlowControlWithSlowMajority` has seed 1.

`TestAlertsAndDashboardUseExportedMetrics` compares the active alerts with exact lists. It leaves the new `CutlineHighLatency` and `CutlineHighErrorRate` out of those, because a killed node may or may not raise them, and requires
the second once two nodes are down. `TestSlowLogKeepsSlowestOfEachPeriod` expects 129 periods instead of 128, because the current period no longer takes a slot of the ring. The expected JSON of `status` in `internal/cli` has the new fields.
An independent review found the last two as strict, and the first as strict for the earlier alerts. No real cluster shows that the two new alerts stay off without a fault.

## Conditions that the random faults omitted

`random_conditions_test.go` adds upgrades with rollbacks and a finalization, clock drift, limited machines, quotas, automatic merges and a pin schedule. Restored clusters already had their test.
These are tests of their own, so the seeds of `TestRandomFaults` keep their workload. They found no bug. Their first forms failed for two documented reasons, which the tests now respect:

- A finalization waits until a destroyed node is decommissioned.
- With two regions, a root whose majority has restarted refused changes of quotas while a destroyed or decommissioned node was silent. The tests have three regions, where no seed has shown that.

## Replays

An independent review found these as strict, and the first stricter. The start delay of the benchmarks precedes their measurement.

| Check | Change |
| --- | --- |
| `TestKnownBugFeedOverMinuteBehindStaysBehindOnBusyNode` | The bug is fixed. With the same workload, `TestFeedOverMinuteBehindCatchesUpOnBusyNode` requires 3 s of history per second. |
| `history.TestChangeReadAheadBoundsItsRuns` | Deleted with its mechanism. The tests of `ReplayBuffer` check the bytes after each round of pages, and the number of runs. |
| `history.TestChangesMatchModel`, `TestPagesEndWithinLargeRevisions`, `TestMergedHistoryMatchesModel` and the tests of late versions | They use a `ReplayBuffer`, of various sizes or none, instead of the read-ahead. Seeds and assertions are unchanged. |
| The benchmarks `feed` and `watch` | Their generator has 3 s to connect instead of 0.7 s, which two cores missed. |

## One penalty for slow nodes

[The penalty](leadership-penalty.md) replaced the rules for demotion, saturation and starvation, and the guards of the rule for slow links. No limit, workload or seed of the simulation changed.
An independent review found the first two rows as strict, and the others looser in two places:

- `TestDifferentFaultsDemoteOneNodeOfThree` allows two nodes of three with partial penalties, where it required exactly one. That is the new contract, so its name says too much.
- `TestDemotionBackoffDoublesAndResets` waits one second longer before it expects the reset, and sets the lateness directly.

| Check | Change | Reason |
| --- | --- | --- |
| The scripts `replication/required_follower` and `follower_commit/withheld_entries` | Follower 2 now acknowledges the first entry. The expected output is the same. | They played a follower that acknowledges nothing for 100 ms, and expected the leader to rely on it. That was the bug, and `replication/slow_follower` now tests it. |
| `TestStatusNamesSlowNodeUntilItHasRecovered` | It expects "keeps 4/8" instead of "has regained 4/8". | A partial penalty need not follow a full one. |
| The unit tests of `Demotion` | They drive `PenaltyController` and `ProgressJudge`, with the same cases and limits. `TestDifferentFaultsDemoteOneNodeOfThree` bounds the sum of the penalties. | The limit of a region now counts eighths. |
| The unit tests of `Saturation`, `BacklogTrend`, `OverloadOnset` and `EvictsWideGroups` | Deleted with their types. | The simulation's tests of weak and starved nodes, slow links, hot cells and uniform overload check the behaviour, unchanged. `penalty_test.go` has new cases for a CPU shortage and for the eviction. |

## Reference histories for lineages

An independent review read [these changes](lineage-checker.md) in the tests, in `invariants.go` and in the checks of `tests/promisecheck`, but not the other files of the simulation's invariants.
The first, second and fifth rows are stricter. The third is looser only where two lineages share an epoch, and those tests checked no report before. The fourth no longer shows that a client loses its put, only the step before it.
The sixth row checks more, in a run of the same length.

A second one read the removed and edited lines of all those files, from c0659df9 to 351aa23d. It added the verdicts and the last four rows.

| Check | Change | Verdict |
| --- | --- | --- |
| The tests of `recoverRootTwice` | `hasRepeatedEpochs` is gone, so they run with all invariants. | Stricter. |
| Entries, memberships and reports of superseded epochs | They were skipped, and are now checked. The uncommitted entries that a fenced replica applies remain exempt, now in any cell, if the replica is not admitted and the entry raises the term without a leader. | Stricter for superseded epochs. **Looser** for that exemption, which no longer needs a merge and a recovery of the keys. It applies only with `HasRecoveries`, and a diverged log still fails at the empty entry of its leader. |
| Reports | If two lineages share an epoch, either may have the position. | Stricter: the only tests with such lineages checked no report. |
| `TestKnownBugSupersededRootThatHasSkippedEpochPrevails` | It requires the violation that precedes the loss of the put, instead of that loss. | **Looser.** It still fails once the bug is fixed, but no longer shows that a client loses the put. |
| `TestRunningMajorityIsFencedWhenItReconnects`, `TestEarlierEpochDeletesNoKeyOfLiveLease`, `TestRenewalAfterRecoveryIsUnconfirmedWhileCellOfKeyIsIsolated`, the tests of `requireFencedAfterHeal`, `TestKnownBugLostRevisionAboveIntervalGetsSecondMeaning` | They lose writes outside the interval on purpose, and now name those writes for the new invariant. | Stricter. Each former assertion remains, and any other unreported loss fails. |
| `make test-promises-recover` | It has two more faults and the etcd clients, so each earlier fault gets less of a run. Random cuts are chosen among those that streams have received. An etcd watch may end as compacted after a recovery. | As strict without a recovery of the root: each new exclusion of cuts and pins needs lost cuts, and etcd was not checked in this mode. **Looser** in coverage, with five kinds of fault instead of three in the same time. |
| Two sources that start one epoch of a group | The invariant was deleted, so they passed as two lineages unless a write was lost outside an interval. | **Looser, and restored** in `forkLineage`. Only the tests of `recoverRootTwice` are exempt, as before. No deliberate fault tests it. |
| The memberships that a fenced replica applies | They are skipped, like its entries. They were compared until the source had started the new epoch. | **Looser** in that interval. |
| `checkLeadership`, `checkVoterLayout`, `checkRegionCount`, `redundancyObserver`, `permitDivergence` | They use the lineage instead of the epoch. | As strict. |
| `mutation.safetyChecks` | The messages of three more invariants count as a catch. | Each names a broken invariant. "no lineage" would also match a mistake of the checker, but the unmodified build must pass first. |

The deliberate fault `local_feed_ignores_ownership` quotes a line that [a fix](bugs/lost-merge-serves-absorbed-keys-around-recoveries.md) has extended, and still removes its whole check of ownership.
An independent review found it as strict. It must remove the new clause too, which would otherwise mask the fault. No deliberate fault removes only that clause.

That review also found the restored invariant as strict as in 0.5. It compares a new lineage with all earlier ones of its group, instead of only the current one. Equal first generations mean equal epochs,
and `hasMissedRecoveries` is set at the step that set `hasRepeatedEpochs`.

## The Node.js example and the conformance test

An independent review read e64c3690, which moved `TestNodeExample` to the proxy. **It was looser.**

| What the former test required | Now |
| --- | --- |
| Success with TLS while the first node is dead, conditional puts, and a scan that has an earlier increment | The same, through the proxy. A get, a fenced put and a watch are new. |
| An increment that is sent twice with one request ID returns 1 twice. | Dropped. `TestClientConformance` repeats writes of Node.js after lost responses, but only through the proxy. |
| A gRPC library other than that of Go completes mutual TLS with a node, and calls `Batch`, `Increment`, `GetCut` and `Scan` there. | Dropped, although `docs/api.md` still offers that. |

`python/tests/test_node_api.py` requires both dropped parts again, with grpcio. No test calls a node directly with grpc-js.

`examples/python/placement.py` replaced `conformance_blocking.py` in `TestClientConformance`, so the example is tested without a fifth program. The driver, its faults and its assertions are unchanged.
The example makes the same calls, and adds a condition and a bound to `place`. An independent review found it as strict: it prints `rejected` if either fails, and the driver fails on any answer but two integers.
A transaction that is evaluated twice therefore fails at once, instead of in the final count. The example catches no other new error, and its timeout and TTL are the same.

## Scores and hedges

An independent review read these changes.

| Check | Change | Verdict |
| --- | --- | --- |
| `newTestClient` | It sets `ignoresScores`. | The assertions are unchanged, but they no longer test the client that users get. With scores, the package passed twice in a row on a busy machine. Only the model and the real clusters run hedges, so no test of the package runs them on sockets. |
| `TestSlowNodeGetsOnlyWhatItServesInTime` | It drives a whole client. The slow node had to get 90% of what it can serve, and then only one operation. | **Looser.** A lagging node gets 50%, and the test now requires 40%. The bound on the latency is the same, over 4 s instead of 1 s. |
| `TestLatePrimaryNodeDoesNotLimitWindowOfRoutes` | It drives a whole client, and no longer names the connection that takes the calls. | As strict for the window. Other tests check the choice of that connection. |
| `TestRoutedOperationPassesTwoOverloadedNodes`, `TestCallsThatWaitInClientKeepRoutesActive`, `TestIntervalTimerRunsOnLoop` | Moved or renamed fields. | As strict. |
| `TestRoutedWriteKeepsItsRequestIDOnThePrimaryNode` | `runningCount` is gone, with its assertion. | As strict. `TestHedgedCallsUnderRandomFaults` checks for leaked attempts. |
| `TestOverloadIsRelativeToShareOfOperations` | Deleted with its mechanism. | Its case of a hot node had no successor. `TestHotNodeIsNotBypassed` is one now. |
| `TestPingTimeoutGrowsWhileAllConnectionsAreSlow` | It expects 3.6 s instead of 1.2 s beside a latency of 600 ms, and at most 10 s instead of 2 s. | As exact, for a **weaker contract**, which docs/protocol.md states. Calls that cannot be hedged wait that long for a paused node. |
| `testdata/reads/term_polls.txt` | Each query also probes the leader. | As strict. All verdicts are unchanged, and a reply of the leader still does not count. |
| `gateway.TestDirectRoutesPreferVoterOfOwnZone` | It also expects the other voters, so fewer ranges merge. | Stricter. |
| `tests.TestNodeExample` | It runs the example on the proxy, and has no increment with a repeated request ID. | The example no longer retries by itself. `TestClientConformance` checks its increments. |

## Preconditions that depended on timing

| Check | Change | Reason |
| --- | --- | --- |
| `TestFailedLinkKeepsLastCopyOfHistory` | It fails the links from the start of the copy until the first failure is logged, instead of the 151st and 152nd metadata operation. | In 9 of 12 seeds, those operations were no links, and the test failed its own precondition. All 16 seeds that were tried now pass. |
| `scenario.waitForFirstWrite` | An operation is pending while `Return` equals `Call`, instead of 0. | `History` never records 0, so any poll that met an operation in flight failed the scenario, however young that operation was. The limit of 1 s is unchanged. |
| `balancer.TestMoveMustMatchReportedRule` | Its manager gets a clock. | The replay buffer reads one. |

An independent review read these three changes, but did not repeat the runs of seeds.

| Check | Verdict |
| --- | --- |
| `TestFailedLinkKeepsLastCopyOfHistory` | As strict for links. Its final assertions are the same, and its precondition names `ErrLinkFailed` instead of any `ErrLocalFiles`. It no longer fails another metadata operation by accident, and now differs from `TestLastingLinkFailureKeepsLastCopyOfHistory` only in the duration of the fault. |
| `scenario.waitForFirstWrite` | **Looser** than the former code, which allowed no pending operation, and as strict as its stated rule. An operation that fails in zero simulated time also counts as pending for 1 s. With a mean delay of at most 500 ms the timeout is 0, so the outcome is unchanged. |
| `balancer.TestMoveMustMatchReportedRule` | As strict. No assertion has changed. |

`TestSlowSourceDoesNotDelayTheCutsOfItsChildren` is unchanged. It failed in 2-3 of 12 seeds, because a node lost its standby source of cuts when another call excluded the source that its running call had.
That is fixed in the product. The first guess, that a failed call ended the calls to the standby, changed no seed.

## A deliberate fault behind two guards

63e257c6 refuses the lists of a replica that lacks a recovered split, which `mayLackRecoveredSplit` already did for bounded reads. The fault `read_before_recovered_split` removed only the latter, so its scenario passed.
It now also returns that list check to its form before 63e257c6. The scenario is unchanged. No test fails if only one of the two guards is removed for this case.

An independent review has accepted the change, and repeated its runs:

| Removed | `TestBoundedReadsBeforeRecoveryRepeatsSplit` |
| --- | --- |
| Only `mayLackRecoveredSplit` | Passes |
| Only the list check of 63e257c6 | Passes |
| Both | Fails, because the checker rejects the history |

The replacement restores exactly the former condition, so the fault is the same program as before 63e257c6, and the scenario still detects it. The review found two gaps:

- The list check had no deliberate fault of its own. It now has `list_recovered_keys`, which `TestCellWithLostMergeListsNoOutdatedRowDuringItsRecovery` catches in all three seeds.
- `mayLackRecoveredSplit` is not redundant: a bounded read that has waited for a lock is repeated behind that guard alone. No deliberate fault shows that a test covers that path, as was the case before this change.

## Known bugs that became ordinary tests

| Former test | Replacement | Change |
| --- | --- | --- |
| `TestKnownBugRollbackOfAcknowledgingFollowerIsUndetected` | `TestRollbackOfAcknowledgingFollowerLosesNoWriteOfReachableVoter` | It also requires that the write survives, in 12 seeds instead of 2. |
| `TestKnownBugTailOfRestartedDeposedLeaderReusesEtcdRevision` | `TestTailOfRestartedDeposedLeaderReusesNoEtcdRevision` | The assertion is inverted. Its namespace, and that of the test with a running leader, is now in the directory, as each real one is, because the recovery reopens only those. `checkMeanings` permits a second revision of a put in a lost interval, because [the promise has changed](renumbered-keys.md). It still forbids two meanings of a revision. |
| `TestKnownBugDisjointGapsLoseHistory` | `TestReplicasWithDisjointGapsFillEachOther` | It requires three snapshots on all three replicas. A disk fault keeps the gaps open until the leader is lost. |
| `TestKnownBugBurstLiftsDiskShareBesideOtherData` | `TestFollowerKeepsDiskShareAfterBurstBesideOtherData` | It still requires that the prefix resumes, and adds that it cannot fill the follower. `TestLogOfBurstDoesNotLiftDiskShare` shares its setup, and is otherwise unchanged. |
| `TestKnownBugWritesForSilentLeaderWaitInQueueOfSlowVoter` | `TestWritesForSilentLeaderLeaveQueueOfSlowVoter` | It has the same faults and traffic, and requires the limit of 1 s that the former one had to exceed. |

An independent review read the first four rows, and the other checks of 8f7fd6c4, a60f7bee, b29e9c6f and 2aed4a43.

| Check | Verdict |
| --- | --- |
| The first, third and fourth row, and the second without `checkMeanings` | Stricter. The third now keeps its gaps open by a disk fault, so it no longer shows that ordinary timing reaches that state. |
| `checkMeanings` | **Looser than the promise, and tightened.** A put whose call came within the clock tolerance of any interval could have any revision after each recovery, also after unrelated ones. Now the native version of the put, or its earlier renumbering, must lie in that interval, and the new revision within 100,000 of its end. The recovery run of `promisecheck` passes with that; [a later review](#a-review-of-five-later-changes) has accepted the tightening. |
| `TestKnownBugBoundedReadExceedsBoundAfterFreezeOfBothClocks`, `TestLogOfBurstDoesNotLiftDiskShare` | As strict. Only their setups have moved into helpers. |
| The deliberate fault `sample_below_floor` | It removes the same condition under its new name, and `TestScripts` still catches it. |

## The schedule of CI

No limit, workload, seed or assertion has changed, but some tests now share the machine with others; see [the duration of CI](ci-duration.md). From 24 cores, more clusters with the race detector run at once, and
four stages run beside the promise check. `TestTwoThousandNamespacesAreCreatedAndListed` is parallel.

**Independent review: accepted.** The old and the new script ran with a stub for `make` and for each probe, as machines of 2, 12, 16, 24 and 32 cores. Both ran the same targets once each: 18 on 2 cores, and otherwise 19.
Each target then failed in turn, including the builds in the background, and the new script exited with an error in all 94 cases. A lane that dies leaves no `passed` line, which also fails the run.
The stubs left out the installation of programs. The memory limit of the simulation changes no virtual time. The review did not test whether real stages meet their timeouts beside each other.

## Recovery by lineages

[Lineages](lineages.md) changes three behaviours on purpose: a recovered lease is not renewed, a restarted mirrored cell excuses no silent replica, and a superseded node waits for an operator.
[An independent review](#verdicts-on-the-recovery-by-lineages) follows the table.

| Former check | Replacement | Change |
| --- | --- | --- |
| `TestKnownBugSupersededRootThatHasSkippedEpochPrevails` | `TestRootThatHasSkippedEpochIsSuperseded` | Each node must return the put of the later recovery. |
| `TestKnownBugWriteOfSupersededRootIsInNoLostInterval` | `TestSupersededNodesKeepTheirWritesUntilOperatorGivesThemUp` | The nodes must keep their disks, stay stopped across an isolated restart, and report a time before the put. After the consent, exactly that put is in no interval, as before. |
| `TestKnownBugSupersededSourceLosesPutBelowLostAfter`, `TestKnownBugLostIntervalStartsAtRevisionOfSupersededRoot` | `TestSupersededSourceNeedsChoiceAndReportsWritesOfOtherLineage` | It requires the refusal, and then an interval that has the put. |
| `TestKnownBugMirroredCellThatReturnsWithRootLosesWrites` | `TestMirroredCellThatReturnsWithRootAwaitsItsMirror` | No put may be acknowledged for 30 s. |
| `tests.TestKnownBugSupersededRootThatHasDecommissionedSurvivorsKeepsServing` | `tests.TestRecoveriesOfRootThatRefuseEachOthersCertificatesStayApart` | **The behaviour is the same, and is now documented.** The test adds that the later side keeps its value. |
| The six tests of `recovery/kept_checkpoints_test.go`, three of them known bugs | The scripts of `recovery/sources`, `TestRecoveryCombinesAbandonedHalfWithVoterThatMissedSplit`, `TestRecoveryPrefersAbandonedReplicaDuringMerge`, `recovery.TestCheckpointOfUnidentifiedRecoveryNeedsChoice` | Their functions are gone. Each case that silently passed over a checkpoint is now a refusal. |
| `dropped_ends_test.go` (five tests, two of them known bugs), `recovered_renewals_test.go` (two), `leases/dropped_ends_test.go` | `TestRevokedLeaseThatReturnsIsNeverRenewed`, `TestRecoveredLeaseExpiresWithAllItsKeys` | They required that some renewals are confirmed and others not. Now none may be, through a restart, a second recovery and a heal, and the lease must expire with its keys. |
| `TestLeasesOfMirrorRegionSurviveItsLoss`, `TestEarlierEpochDeletesNoKeyOfLiveLease` | The same | The renewal must be refused, and the key must exist. The second delays the recovery by 12 s, so that the lease outlives its end in the earlier epoch without a renewal. |
| `TestMirroredCellResumesAfterClusterRestartWithoutOneNode`, `…WithoutMinorities` | The same | **Looser in availability:** if a replica of the cell is silent, the put must fail until the operator's confirmation, and then succeed within the former time. |
| The tests of superseded roots, in both packages | The same | They create `CONFIRM_ABANDON` once the node has stopped. |
| `TestRecoveryContinuesFromFencedReplica` | The same | `lost_after` is 1 instead of 0, and the cell must not count as emptied. |
| `node.TestKeptCheckpointOfPlannedKeysIsVerified` | The same | A checkpoint of other keys is now listed. It still must not be verified. |
| `runRecovery` | The same | It answers a refusal after 20 s with `--source`: running replicas first, then the recorded lineage. |
| Three deliberate faults in `tests/mutation/recoveries_test.go` | The same | They patch the new code to the same effect. A node that stops without cause has a new message, which counts as a violation like the former one. |
| The reproduction `old-epoch-deletes-keys-of-live-lease` of release 0.2 | `TestEarlierEpochDeletesNoKeyOfLiveLease` | It renews a recovered lease, and so stops at the refusal. |
| `listVersionsBehind` | The same | A write also counts as kept if the row is absent, and the history of the source has that write at its committed revision. |

### Verdicts on the recovery by lineages

The review read the edited lines of the tests and invariants in the commits from 83ef6db3 to 4a840985 that change recovery. Of the deleted tests of leases, it read the names and comments.

| Check | Verdict |
| --- | --- |
| `runRecovery` | **Looser, and tightened.** It answered every refusal in every test. With a deliberate fault that refuses each recovery of a cell, the two tests that were tried still passed. `requireRefusalCause` now requires an abandoned disk, a recovered root, a replaced source or missing history, and both tests fail with that fault. Only 3 of 210 tests of recoveries reach a choice. |
| The deleted tests of dropped ends and recovered renewals | As strict for the new contract. **Looser, and restored** for the apply rules that remain for old logs: no test sent `ActionRepeatEnd`, `ActionMarkMissingKeys` or `ActionConfirmRenewal` any more. `cell.TestRecoveredLeaseCommandsOfRelease05ReplayUnchanged` has the same digest in release 0.5, and fails with a deliberate fault in each of the three. The read `ActionListReleases`, which only nodes of 0.5 send, **remains without a test**. |
| `TestEarlierEpochDeletesNoKeyOfLiveLease` | As strict. Without the guard in `checkRecoveryVersion`, it loses the key in both seeds. |
| `TestSupersededNodesKeepTheirWritesUntilOperatorGivesThemUp` | Stricter before the consent. It still requires the loss outside every interval after it, so the README lists that loss again. |
| `tests.TestRecoveriesOfRootThatRefuseEachOthersCertificatesStayApart` | The same assertions and one more. The bug was documented, not fixed. |
| `TestKnownBugLostIntervalStartsAtRevisionOfSupersededRoot` and the three other known bugs that became ordinary tests | Stricter: each successor requires the correct result. |
| The tests of `recovery/kept_checkpoints_test.go` | The scripts have the parts, the older and the missing ones, and the unknown forks. A superseded checkpoint now causes a refusal where it was passed over, which is the new contract. |
| `TestMirroredCellResumesAfterClusterRestartWithoutOneNode`, `…WithoutMinorities` | Looser in availability on purpose, as the changelog says. The new step requires the outage, so they are stricter in safety. |
| `listVersionsBehind` | Slightly looser. A row that the source has at its committed revision, and that the derived cell lacks for any reason, counts as deleted by the tail. The checker does not read that tail. |
| `TestLeasesOfMirrorRegionSurviveItsLoss`, `TestRecoveryContinuesFromFencedReplica`, `node.TestKeptCheckpointOfPlannedKeysIsVerified`, the tests of superseded roots | New contracts, compared as exactly as before. |
| The deliberate faults | By reading, each has its former effect. Their patches apply; the faults were not run. |

## Node pools

An independent review read only the first row. Its shapes and limits are unchanged, so it is as strict at the present level. It is **looser** for the case that its reason names, where the product no longer has the bound.
See [the placement in pools](pool-placement.md).

| Check | Change | Reason |
| --- | --- | --- |
| `placement.TestLoadIsBalancedOverFewPeers`, and the other users of `buildIdentities` | The nodes advertise the present feature level, so the regions of 30 and 165 nodes have pools. The limits are unchanged. | Pools now bound the peers of a node, instead of four fixed triples. A region of that size that is created with a node of 0.5 has no such bound until its upgrade is finalized. |
| The expected JSON of `status` in `internal/cli/root_test.go` | It has the field `pool`. | The field is new. |
| Every simulation | The initial cells have other followers, so a seed gives another run. | The allocator is new. |

## The scheduler

An independent review read these changes.

- The first row is stricter. Its window ends 3 s after the start of the load, so only `TestFlowControlIsolatesCell` covers a later time.
- The second was **looser:** no test required that a limit ends with its overload, and [it did not](scheduler.md#an-independent-test). `TestHotCellLimitEndsWithItsOverload` now requires that of a cluster. It allows 13 s, where the quota had one adjustment.
- The third is as strict: all four tests have their former bounds and durations.
- `TestWritesForSilentLeaderLeaveQueueOfSlowVoter`, in an earlier section, is stricter than its predecessor. Only the assertion is inverted, and 16 of 16 seeds pass.

| Check | Change | Reason |
| --- | --- | --- |
| `TestKnownBugHotCellRaisesTailLatencyOfOtherCells` | `TestHotCellKeepsTailLatencyOfOtherCells` has the same load. It measures after 1 s instead of 5 s, and requires at most 7 times the p99, 1,100 hot puts/s and no error. | The bug is fixed. |
| `TestHotCellQuotaEndsWithItsOverload` | Deleted | The quota is gone. `TestHotCellLimitNeedsOtherWritesAndCommits` checks when its successor ends. |
| `TestThrottle*` in `internal/flow` | Renamed to `TestScheduler*`. A sample now carries a cost in bytes instead of a count. | The bounds are unchanged. |

## The archive

| Check | Change | Reason |
| --- | --- | --- |
| `Cluster.CheckArchives` | It required every archive to have no gap. It now requires the archives together to answer every second of each gap, with verified rows. | A cell left a region whose store was failing, and returned. The other region had archived that history, so the cluster could release it. A gap of cuts, or any gap of a single archive, still fails. |
| `TestMergedHistoryMatchesModel` and the tests of late versions | They also export the history, and compare the tables with the model. | Stricter. The export draws no random numbers, so their runs are the same. |
| `bulk.TestBackupDirectoryIsNoURL`, `cli.TestPathArgumentsRejectURLs`, `cli.TestPathVariablesRejectURLs` | They pass `gs://` instead of `s3://`. | An S3 URL is now a valid location of a backup. |

An independent review read these three changes.

| Check | Verdict |
| --- | --- |
| `Cluster.CheckArchives` | **Looser, accepted, and tightened.** docs/archive.md names that cause of a gap. The check no longer fails for a needless gap that another archive covers, and it samples rows without reading changes. It also omitted up to a second at the end of each gap, and now reads the last microsecond. No scenario had such a gap, so `TestOtherArchiveAnswersGapOfCellThatLeftAndReturned` is new. It passes in 12 seeds, and fails in the gap if the reader lacks the other archive. |
| The model tests of the history | Stricter. They only gain calls of `checkExport`, which draws no random number. `exportChain` now reverses the tables of each export, whose order has changed; the expected rows and versions are the same. |
| The tests of refused URLs | As strict for each scheme that is still refused. `import`, `--data-dir` and the other local paths no longer get `s3://`, but they call `RejectURL`, whose own test has that scheme. With `RejectURL` disabled, that test and the one of `bulk` fail. |

## The setup of a stalled cut log

`TestCutLookupsAvoidStalledCutLog` requires that its stall fails the first lookups of cut 10. On seeds 2 and 6 of 8, the load had read that cut before, so the replica answered from its cache.
The test now evicts that cache first. Its assertions, limits and seeds are unchanged.

**Independent review: as strict, but incomplete.** With the eviction, seed 2 still failed its precondition. Its load pins cut 10, and a replica returns a pinned cut from its state, without the cut log.
The test now looks up the first cut from 10 on that the load has not pinned.

| Setup | Unchanged product | `selectReplica` ignores slow replicas |
| --- | --- | --- |
| Eviction | 11 of 12 seeds pass | 11 fail at the second lookup, and seed 2 at the precondition |
| Eviction, and an unpinned cut | 24 of 24 pass | 12 of 12 fail at the second lookup |

## The mutations of the promise check

Two runs ended with `ERROR`, because the checker missed a mutation of its own history. Neither showed a blind spot, and no check has changed.

| Mutation | Why it was missed, or could be | Its element now |
| --- | --- | --- |
| Current count too high, or too low | **Observed.** A count of 23 overlapped the transfer that created account 24, so 24 was legal too. | A count whose accounts all had an acknowledged write before the call: 139 of the 202 counts of that history |
| Gap in a partition | **Observed**, but that history was not kept. In another one, the removal of the only change of a key is reported as "in no partition" instead of "differs". | A change whose key has a later one |
| Stale get, stale get of a fast client, stale cache | A late read is legal if no client has seen a later version. | A read with an observed overwrite |
| Transfer against real time | The last transfer of its accounts may be late. | One with a later acknowledged write |
| Early expiry of a lease | It added 500 ms to all renewals, and needed an expiry within that time. | One renewal, extended just past the expiry and the clock tolerance |
| Empty list, reverse list without its rows | A list may omit any row that changed during the call. | A list with a stable row, instead of one with 20 or 30 rows |
| Unrequested deletion | Another call may explain the deletion. | All calls that delete, if a row without a lease was deleted |
| List or get without the own write | It counted as applied if no read contained the key. | A read that contains it |
| Missing cut, changed cut, gap or duplicate in a watch, revoked grant, bounds of a page | Short streams, events after the final revision, or no suitable call | Each tests that condition. |

All 82 applicable mutations are detected in the history with that count, as in a new run of 15 s with a light load. The mutations of reverts were not examined in detail.

## Redundant expiries in the search for an order

The checker omits [the expiry of a creation that no response can show](bugs/unknown-creations-exceed-search-limit.md). That only removes candidate orders, and the step limit is unchanged.

An independent review of the code (cae24ae0) accepts it. That review did not compare the two searches on random histories.

- **It accepts no invalid history.** It removes optional steps and adds constraints on the order, so each order that it finds is valid in the unchanged model.
- **It rejects no valid history.** Only a read of the value, a failed condition or an increment can lie between the creation and its expiry, and each of them disables the omission, as does a repeated value.
  Removing the pair raises neither `floor` nor `absentFrom`. A creation that a later write replaces or deletes is still a candidate, and without their expiries such creations are interchangeable.
- One failed condition disables the omission for the whole key, so the search can still be inconclusive there.

## A review of five later changes

An independent review read these changes. It did not repeat their runs of seeds, or the promise check.

| Check | Verdict |
| --- | --- |
| The unpinned cut of `TestCutLookupsAvoidStalledCutLog` (620d4a33) | As strict. Only the number of the cut changes, and the test still requires two failed first attempts, so it cannot pass without the stall. |
| The mutations of the promise check (6cfa6f94) | Accepted. No check of the product changes, and each mutation keeps its expected message. **The self-test is looser in two ways.** A mutation without a suitable element is only printed, no run requires a minimum count, and more mutations can now lack one. The mutation of deletions removes all deleting calls, so it no longer isolates those of `etcd-delete`. |
| The end of a gap in `CheckArchives` (7607e620) | Stricter. It reads the former times, and the last microsecond. |
| `checkMeanings` (6a652a58) | Stricter for the cases that it names, and two meanings of a revision still fail. The evidence is now the native version of the put instead of the time of its call. It does not require that the renumbered keys keep their order. |
| `TestHotCellLimitEndsWithItsOverload` (fb442b8d) | **Looser than the deleted test, accepted, and tightened.** The 13 s cover the first interval of 8 s and the drains, and the known issues state that delay. It compared only the p99, so it now also requires no error. It covers one load; the higher loads that stay limited have no test. |

The fix of [moves to a region without an archive](archive-departures.md) replaces `TestMoveToRegionWithoutArchiveLeavesReportedGap`, which required the loss. One successor requires the history and no gap,
and `TestDiskPressureAfterDepartureLeavesReportedGap` requires the former gap after disk pressure. An independent review of the code (2bda4aaf, 9e6093cd) gave these verdicts, without a run against the former code:

| Check | Verdict |
| --- | --- |
| `TestOldRegionArchivesCellThatMovedToRegionWithoutArchive` | Stricter. It requires the overwritten put after four windows and a power loss, and then its release. Its last read of the archive accepts any error, and its latest successful one is 1 s before the observed move. |
| `TestDiskPressureAfterDepartureLeavesReportedGap` | As strict. It has the former condition, and also requires a gap of keys instead of cuts. The 400 writes were added after a failure, but that test was wrong: without a collection, no gap is correct. It now requires the collection. Like the former test, it does not read in the gap. |
| The added assertion of `TestHotCellLimitEndsWithItsOverload` | Stricter. The comparison of the p99 is unchanged. |

## The deliberate fault that ages a proof by the wall clock

Proofs now also age by cluster time. The patch of `age_proof_by_wall_clock` removed only the monotonic clock, so cluster time hid the fault. It now removes both, which gives the same faulty expression as on 0.5.
Its scenario is unchanged. This has had no independent review.

## The wait for a voter of the root

`TestOperatorChoosesSourceAfterMissedRecoveryOfRoot` waits until its survivor votes in each group, but counted the learners of the root too. In one run it killed the other nodes while that learner had no copy,
and `recover --root` correctly found no source. It now counts only voters.
