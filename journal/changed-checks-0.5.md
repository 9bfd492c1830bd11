# Changed checks of release 0.5

An independent review read each removed or edited line of the tests, checkers, simulation helpers and deliberate faults from a6f3282a to ad0abe84. It asked whether the former check was wrong or its
contract had changed, and whether the new one is as strict. The reviewer wrote none of those changes. Names without a package are in `internal/tools/simulation`.

## Looser, and tightened

| Check | Change and reason | Verdict |
| --- | --- | --- |
| `tests.TestFixturesOpen` | A restored etcd lease is suspended, and has no deadline. | New contract. It accepted any remaining time within a minute; it now requires the exact one at the time of the manifest. |
| `TestCutsAndGrantsBypassASourceWithoutTheRoot` | A revocation that a node has not saved no longer succeeds. | New contract. It ignored the response; it now requires `OUTCOME_UNKNOWN`. |
| `TestTwoPhaseReportsKeysInDoubtUntilRecovery` | It waits for the deadline of the transfer before the recovery. | The former test was wrong: the coordinator may commit a new attempt. The early recovery was lost, and is now `TestTwoPhaseIsAtomicAcrossRecoveryBeforeItsDeadline`. |
| `TestTwoPhaseCommitsAfterPartition` | The reads must end within 10 s of the heal. | Stricter in time, but it had dropped the health of the cluster, which it requires again. |
| `TestKnownBugLostIntervalOmitsStepBelowDowntimeOfSource` | It replaces a test whose case is fixed, and which is now an ordinary one. | It did not show an omitted revision; it now does. |

## Still looser

| Check | Change and reason | Verdict |
| --- | --- | --- |
| `TestElectionsAcrossClockOffsetShortenNoTTL` | The bound on lateness adds the lead of the write's revision, at which the TTL starts. | The former bound omitted that lead. The measured lead had no limit; it is now limited to the offset of the regions, 2 s, plus 0.3 s. The bound against early expiry is unchanged. |
| `invariants.isOutsideLog` | It skips entries that an unadmitted replica of an absorbed cell applies in a later term. | The former invariant was wrong for a fenced replica, which applies its uncommitted tail (seed 43 of `TestRandomDisasters` at 009b9f1d). The exemption now also needs a later epoch of some of those keys. |
| `invariants.recordKeptSource` | The reference state of a source from a kept checkpoint is read from the checkpoint that the node has derived. | Only for this new kind of source. The checker verifies that state, and the reference log does not. |
| `tests.TestClusterRestartsOnNewAddresses` | It waits until the resumed original answers before it starts the copy. | The former test had a race, and the assertions are the same. A copy asks only once, so it starts if its original is silent then; [witnesses](changed-addresses.md#safety) protect I10. |
| `forwardReadsPastRemovedVoter` | The fault ends early if a split has moved its key. | The former step was wrong: it stalled two of three voters, and then required a put. Such runs now omit the step. `TestRandomFaults` requires it in half of its runs; 15 of 16 had it. |

## As strict, or stricter

| Check | Change and reason | Verdict |
| --- | --- | --- |
| `TestNodeThatMissedRevocationCatchesUp` | `OUTCOME_UNKNOWN` instead of success with a pending node. | New contract. It still names exactly that node. |
| `tests.changeAccess` | New message, and no further wait after exit code 3. | New contract: that code now covers all nodes. |
| `TestRenewalAfterRecoveryIsUnconfirmedWhileCellOfKeyIsIsolated` | The lease of the deleted key must end. | The former test required the bug. |
| `TestRecoveryOfRootReportsLostPinWithinWindow` | The acknowledged pin must exist. | The former test required the bug. The check of the report is unchanged. |
| `TestRecoveredRootKeepsPinThatSurvivorsHold` | The request passes through a lost node. | Stricter; the former case remains as a second test. |
| `TestBoundedReadsBeforeRecoveryRepeatsSplit` | Its minimum revisions are above the lost interval. | New contract: one inside is `EXPIRED`. The new ones still cover the write. |
| `confirmCopies`, `tests.confirmCopy` | They create `CONFIRM_CURRENT_COPY`. | That file has the former meaning. Only the simulation tests the new meaning of `CONFIRM_COPY`. |
| `planPinLoss` | It ignores a pin of the load only for a reason. | Stricter. |
| `requireSurvivingCut` in reads, scans and feeds | No node may serve a cut whose loss it knows. | Stricter. |
| `TestOnlyAutomaticBoundariesMergeAutomatically` | It has its own pin, which must prevent the merge. | Stricter. |
| `TestQuickElectionInRegionAheadShortensNoTTL` | A second case. | Stricter. |
| `TestRecoveredRootPinsNoSnapshotOfLostPinDeletion` | It waits until the history is collected. | It ensures its precondition; the assertions are the same. |
| `TestCopyWithUnsavedChildBecomesItsSource` | The result must name the parent. | Stricter. |
| `Node.handleFailure` | It calls `AbandonAfter`. | It follows the server. |
| `tests.TestMirrorRegionTakesBackupWithoutRoot`, `tests.TestBackupOfMirrorHasLeasedRowsWithoutTheirLeaseCell`, `tests.TestRowsWithoutRecordAreListedAndAdopted` | An incomplete backup exits 1. | New contract. The checks of the restores are unchanged. |
| `tests.TestPrefixAdministratorCannotEraseAuditTrail` | The restore exits 0, and reports the kept retention. | New contract. The checks of the retentions are unchanged. |
| `tests.TestPartitionedExportResumesFromCheckpoint` | The output is a file. | New contract: a pipe is refused, which `cli.TestCheckpointRefusesPipe` requires. |
| `tests.TestRangeCommands` | An unknown principal exits 3 only for an administrator. | New contract. Both callers are checked. |
| `tests.TestPinRangeIsNotDisclosed` | `get` through an invisible pin exits 7. | New contract. An absent pin has the same code. |
| `tests.TestEtcdGatewayNeedsGrants` | An absent namespace is 403 for a tenant. | New contract. 404 is still required for a reader of all namespaces. |
| `tests.TestRetryUnderNewPrincipalIDHasNoSecondEffect` | One lost node first rejoins with an empty disk. | New contract: a root with one voter accepts no grant. The assertion is the same. |
| `tests.TestRuleMovesPrefixToAnotherRegion` | The load has transfers, whose rules the count omits. | Stricter. |
| `tests.TestPlacementExampleBillsWholeTransfers` | The example has another prefix. | As strict. |
| `tests.TestEarlierReleaseIsUpgradedUnderLoad`, `tests.TestEarlierReleaseClients` | They add release 0.4, and the first requires the last feature level. | Stricter. |
| `tests.TestSQLiteExampleIsExactAcrossKills`, `tests.TestSnapshotCommands`, the tests of unread logs, `comparison.TestKubernetesManifestsStartCluster` | Further assertions. | Stricter. |
| `promisecheck`, `own-list` | It uses the revision of each page instead of a lower bound. | Stricter. |
| Deliberate faults `treat_restored_copy_as_restart`, `merge_other_lost_intervals`, `decide_after_lost_marker`, `await_lost_region_after_restart` | They quote changed lines. | The same faults, with the same scenarios. |
| Deliberate fault `date_proof_by_its_result`, and the directory of the mutants | It needs a safety violation, and mutants run beside their test data. | Stricter. |
| `wal.TestOpenRejectsNewerFormat` | It writes format 3. | Format 2 now exists. |
| `cli.TestCommandOutput`, `cli.TestVersionAndCompletion` | A new field, and the new release. | New contract; still exact. |
| `cell` tests of lost intervals and derivation | The comparison covers the new fields. | As strict. |
| `client.TestRevocationRaisesOnlyLeasedKeys` | It adds a second lease and a fence. | Stricter. |
| Fakes and harnesses in `client`, `bulk`, `cell`, `etcdapi`, `grpcapi`, `stream` and `root/state` | New methods, arguments and options. | No assertion changed. The fake of `etcdapi` has the corrected rules, and the harnesses of `cell` default to the earlier ones. |
| `TestRecoveredRootAcknowledgesNoChangeFromOneDisk`, new in 0.5 | The revocation with two nodes down is `OUTCOME_UNKNOWN`. | New contract. It must still be applied. |
| `TestRecoveryContinuesFromAbandonedReplicas`, `TestRecoveryContinuesFromFencedReplica`, `recovery.TestKeptCheckpointIsSourceOnlyWithAllKeys`, new in 0.5 | The plan lists every kept checkpoint. | New contract; still exact. |
| `client.TestLostOwnWriteIsReportedOnce`, new in 0.5 | Deleted: only the caller's minimum is checked for a loss. | New contract, which `client.TestOwnWriteHidesNoLostMinRevision` and `TestMinRevisionInLostIntervalIsExpired` require. |
| `client.TestLockContextEndsAfterTakeover`, new in 0.5 | The fake serves the same rows through the unary `Get`. | No assertion changed, and it fails without each part of the comparison. |
| Harness of `tests/knownbugs` | Shared, with free ports; unused code is deleted. | No assertion changed. |

## Dependence on the machine

A crash now ends by `SIGABRT`. Where core dumps are enabled, `tests.TestCrashedNodeExitsWithUnreadLog` with the race detector therefore wrote a sparse file of 8 GB within its limit of 30 s.
The test now disables the dump of that process.

## A repeated increment after a refusal

Seed 710011 of `TestRandomFaults` at 4ff5bd5d reported a value that no write explained. `retryAcrossSplit` had repeated an increment outside the history although the cell had refused it, and the row had the revision of that repetition. The step now repeats only an increment that was acknowledged or has an unknown outcome. A separate review confirmed that the key was absent before the repetition, and found the step as strict.

## Keys in doubt in the promise check

`make test-promises-recover` at 4ff5bd5d reported 11 reads at lost revisions. Each was of keys that no transaction had locked, at or below the revision of the source, which [now read](bugs/key-in-doubt-makes-recovery-expire-later-pins.md).
The response of `Recover` had only the start of the interval for the keys in doubt. It now has `source_revision` and `keys_in_doubt`, and the check compares the results of such reads, which it used to discard.

That took the keys in doubt on trust. `checkKeysInDoubt` now requires a recorded transaction that can have held each lock in the source, and an interval that starts no earlier than the oldest of them.
The start of an interval without keys in doubt is still the word of the product.

## A list of one page

Seed 7 of `TestCellWithLostMergeListsNoOutdatedRowAndIsRecovered` failed at ae64f4ee, because the test expected both cells in one page. A page may end with its cell after half of its timeout.
The test now follows the next key, and requires the same rows.

## From ae64f4ee

A second independent review read the removed and edited lines from ae64f4ee to 8af96d97 in the same way.

| Check | Change and reason | Verdict |
| --- | --- | --- |
| `etcdapi.runForLockAndElection`, `etcdapi.requireOnlyKey` | At the last feature level, the key of a lock names its acquisition. | New contract. They had dropped the earlier level, and accepted both forms of a key. They now require the exact form at both levels. |
| `requireNoPut` | Some put must fail with a given error. | Stricter. `TestKnownBugRestartedVoterBlocksMajorityThroughOneReplica` accepted any error, and now uses it too. A timeout and "is reachable", in one test each, would also match other outages. |
| `TestCellWithLostMergeListsNoOutdatedRowAndIsRecovered` | It follows the next key, and requires no particular error of its puts. | The former test was wrong, and this one is as strict. Only its list must name the lost merge: in seed 5, both puts end with "not the leader". |
| `isOutsideLog` | The exemption needs a later epoch of the same keys, instead of any recovery. | Stricter. |
| `TestKnownBugSlowMajorityExceedsOutageLimit` | It allows 3 s, and 8 of 16 seeds above 2 s. | Stricter, but wide: the measured figures are 2.2 s and one seed in eight. |
| `splitUnderBusyWatches` | A parameter selects 8 keys in a cell that spans regions. | The random test is unchanged, and a new scenario has those 8 keys. |
| `mutation.safetyChecks` | Four more messages count as a catch. | Each reports a wrong result or a broken invariant. None matches a timeout. |
| `promisecheck.checkKeysInDoubt` | A recorded transaction must explain each range in doubt. | Stricter. From 16 ranges it checks only their first keys, and not the start of the interval. |
| `promisecheck.confirmStoppedNodes` | It confirms the stop of each node whose disk it has replaced. | New contract: no revocation succeeds without that. A run still needs no minimum of confirmed revocations. |
| `cell.namespaceHarness` | A version may replace another at an unresolved revision. | **Looser,** by a new contract: all steps of a deletion have one revision. The cell itself says what is unresolved; `TestSnapshotsHoldAllOfEtcdDeletion` checks the readers. |
| `comparison.TestEtcdGatewayMatchesEtcd` | It removes that suffix from the key of a lock. | New contract. The rest of the response must still equal that of etcd. |
| `invariants.recordDerivation` | The reference omits the requests that the recovery names as failed. | New contract. It takes that list from the product, like the uncommitted entries. |
| `TestRootAcceptsChangesAfterRestartsWithoutOneNode` | The root refuses changes until the silent node is confirmed as stopped. | New contract, with [less availability](../docs/recovery.md#changes-that-the-root-refuses). Both states are checked. |
| `recovery.TestKeptCheckpointsAreSourceOnlyWithAllKeys`, `etcdapi.TestDeletionOnFullDisksReturnsValuesWithoutKeepingThem`, `history.runIntentSeeds` | Several parts are a source, no value is kept, and further seeds have steps. | New contracts, and stricter. The former seeds of the last are unchanged. |
| Deliberate faults `get_ignores_intent`, `range_page_passes_old_intent` | They quote changed lines. | The same faults. |
| The removed expected failures | Their bugs are fixed. | Each has an ordinary test of the correct behaviour. |

Each known issue without † has an expected failure, and each `TestKnownBug` test and script has a known issue.

The reasons in [the audit of 0.4](audit-of-checks-0.4.md) hold, with one correction there: three entries with † did occur on one machine.

## A third review

The reviewer wrote none of these four checks.

| Check | Finding | Verdict |
| --- | --- | --- |
| `promisecheck.requireConfirmedRevocation`, and the confirmation of every name (2b76a039) | Each name has one process, so the confirmations are true. A false one could only add violations. The last revocation was confirmed but never tried, and a run needed no other. | Stricter than before, and tightened: every node must then deny the tenant, and the workload must have had a revocation. |
| `cell.namespaceHarness` | It allowed a replaced version under the earlier rules too, and asked the cell only at the second version. A cell that resolved a revision and then reopened it would have passed. | Tightened in both points. Keys cannot be excluded: the steps of one transaction may write a key twice. |
| `TestRootAcceptsChangesAfterRestartsWithoutOneNode` | The refusal before the confirmation is the documented contract, and both states are checked. Any error passed as the refusal of a false confirmation, even a timeout. | Tightened: it requires `CONDITION_FAILED`. |
| `TestConfirmedCopiesRecoverChainOfSplits` | It passes 60 seeds without its fix, f197bcc1. | No regression test. It remains, and `TestConfirmedCopiesRecoverUnsavedChildOfChild` fails without that fix in all three seeds. |

The review also compared each clause of the known issues with the tests. It added expected failures for the returning majority of a mirrored cell, a partitioned region after 7 days of downtime,
a feed that is over a minute behind, and `revert`. These clauses are variants of a tested bug, and have no test of their own:

- the requests that the exception for a failed retry omits
- the refusals of a full cell, other than that of a transaction
- renewals among unary calls to a node with a fraction of a core
- a feed of another region that stays behind, and replays on a link that becomes slower
- the size of floors and pins with many cross-cell prefixes

The entries with † still have none.

## A fourth review

It covers the changes after 4de92270. No reviewer wrote the check that it read.

| Check | Finding | State |
| --- | --- | --- |
| `tests/superseded_root_test.go` | It had lost the case without TLS, the simultaneous return, and the return while the later source is down. | Restored as separate tests. The known bug no longer shows both histories serving at once, because a running later majority now ends the earlier one. |
| `checkSavedChildren` | Any replaced store excused an unsaved child. | Restored with the [undone fix](bugs/early-copy-of-child-hides-keys-of-grandchild.md), whose tests of availability went with it. |
| The invariant of resumed cells | It no longer required the abort of the left cell. | Restored below the level of 0.5. |
| `redundancyObserver` | It exempted each version up to `lostThrough`. | Limited to resolved intents. **Still looser** for the rows of a namespace that an entry only purges. |
| `TestRenewalIsUnconfirmedAfterCellOfItsKeyHasDroppedItsEnd` | It had dropped a lease without keys. | **Still looser:** that lease is back, but older than the others, because a younger one is a known issue. |
| The script of the frozen cell | It was deleted with its fix. | Only simulations replace it. |
| `TestKnownBugPrepareOfSlowPartTimesOut` | It accepted any error. | It names two. |
| `TestDeniedOwnerHasUnknownOutcome` | A withdrawn key is now a denial, so nothing tested a unique key that remains. | Two further tests do. |
| `TestEtcdGatewayMatchesEtcd` | The reference gets one more put for a repeated `Lock`, after which the revision of the leader key was outdated. | Corrected. |
| `checkVoterLayout` | Seed 1200253 of `TestRandomFaults` at 94544283 failed on a child beyond the end of a rule, whose first step of a move still had the five voters of its parent. The former check was wrong. The first replacement exempted any child. | It exempts only the voters that a child has inherited from its parent. |
| `recovery.TestKeptCheckpointsReplaceOnlyOlderSource` | The case of an epoch that only a superseded root knows has the opposite expectation. | **Looser:** that rule [lost a put](bugs/superseded-checkpoint-displaces-running-replica.md), and its case is now a known issue. |
| `buildSurvivingHistory` | `TestMirroredRegionIsRecoveredAndReturns` failed once at 15d0dfa3: a row that counted as refused was stored 6.5 s later, after the recovery. The checker so counts a row whose failed condition is in a lost interval, although the workload repeats such requests, and their results are lost too. The history was not kept, so that cause is inferred from the report. | Such a row has an unknown outcome if its request is lost, and a repetition has another revision or an unknown outcome. The revision of the row is not compared with that of the repetition. `TestRepetitionMayStoreKeptRowOnlyAfterLossOfItsResult` has the reported violations without that rule. |

Seeds 156, 323 and 352 of `TestRandomDisasters` are inconclusive at e705b55f: the search for an order of one contended key exceeds its limit of steps. They show no violation, and the other 497 of the first 500 pass.

## Restored after the release

| Check | Result of its original form | State |
| --- | --- | --- |
| The relayed scan that 38c7b4fe removed | 10 of 10 seeds pass. | `TestRelayedScanOfIdleReplicaReachesFloorRate` |
| The restarted voter before 614437c1 | 10 of 10 seeds pass. | `TestRestartedVoterOfIdleCellIsAdmitted` |
| `TestLostIntervalCoversStepBelowDowntimeOfSource` | It read the clock after the recovery, and needed a slack of 5 s. | It reads the clock at the call of `recover`, without a slack. 10 of 10 seeds pass. |
| The invariants that `hasRepeatedEpochs` turns off | They fail, because terms are reused. | Still off. `TestReplicasConvergeAfterRepeatedEpochs` checks the rows of each replica instead. |
| `TestRecoveredRootPinsNoSnapshotOfLostPinDeletion` without the pin `last` | Seeds 48 and 54 of 60 fail: a read at a first cut of the recovered root is expired, which is a known issue. | Unchanged |
| The list of one page in `lost_merge_test.go` | A correct first page can end with its cell. | Unchanged |
