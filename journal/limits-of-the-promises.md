# Limits that follow from the promises

## Problem

The known issues of 14cca3b listed five items as bugs that several reviews had failed to fix. A list that mixes them with open bugs never becomes empty, and hides which
items need work. An item may move to the fault model only with an argument that no design avoids it.

Each argument uses two promises. **Local commit:** a majority of a cell, in one region, acknowledges a write. **Partitions:** that majority keeps accepting writes while it reaches nobody else.
Each then names two executions in which the deciding nodes have the same disks and messages. The tests are in `internal/tools/simulation/stated_limits_test.go`, and check the bound as well as the limit.

## The lost interval of a forced recovery

Voter C is cut off, and the disks of A and B are then destroyed. In one execution A and B have acknowledged a write meanwhile, and in the other they have not. The survivors are the same in both,
so no procedure restores the write, or even tells whether it happened. The same holds for the root, with its cuts and its changes of rules, grants and pins.

| Alternative | Why not |
| --- | --- |
| Wait for the third voter or a mirror | It refuses writes in a partition, and a mirror adds 70 to 200 ms to each. |
| Seal only what a mirror has | A cut must have all that its cells have reported, and a cell may have no mirror. A read at a cut in the interval can only fail or differ from an earlier read. It fails. |
| Offer no recovery | The group stays unavailable for good, and the write is gone all the same. |

The argument holds. It covers only writes that no survivor has: choosing a worse source, or reporting too short an interval, remains a bug.
Test: `TestRecoveryLosesOnlyWritesOfReportedInterval`.

## A cut-off majority that keeps writing

A and B cannot reach C. In one execution C is dead, and A and B must serve. In the other an operator has recovered the group on C. The same holds if A and B have restarted in between.

| Alternative | Why not |
| --- | --- |
| A lease from outside, which `recover` waits out | A and B cannot renew it in a partition, so they would stop in the first execution too. |
| A restarted majority waits for all replicas | A power loss that kills one machine would then need `recover`, so a tolerated fault would end in a lost interval. Mirrored cells accept a wait for another region, because their operator has planned for a recovery. |
| `recover` waits until the old majority confirms its fence | Destroyed nodes never confirm. |

The argument holds. Only the operator can know which execution is the real one, so `recover` demands the names of the stopped nodes.
Tests: `TestCutOffMajorityWritesUntilItIsFenced`, `TestMajorityThatReturnsInIsolationWritesUntilItIsFenced`, and `TestRunningMajorityIsFencedWhenItReconnects`, which checks the history of all other clients.

## A retry inside the lost interval

The first attempt of a conditional put stays uncommitted in the log of a leader that is cut off. The retry reaches the next leader. In one execution it fails its condition, and in the other it is
acknowledged. That majority is then lost, and the former leader is the source, with the same log in both.

This argument is weaker than the others. It shows that one of the two responses must be contradicted, and not which. Dropping the uncommitted entries would never apply a failed write.
That was tried, and lost an acknowledged put that the source held, even without a retry: the commit index reaches the disk only with later entries. Keeping data is the safer error.
The majority cannot avoid the case, because it never saw the first attempt, and would have to wait for every replica before it fails any condition. A surviving node that has made the retry itself
separates the two executions, and the recovery uses that evidence.

Tests: `TestRecoveryAppliesPutWhoseRetryFailedOnlyInLostInterval` and `TestRecoveryKeepsUncommittedPutWhoseRetrySucceeded`. [The first report](bugs/recovery-applies-put-whose-retry-failed.md) has the seeds.

## A block rollback that no witness saw

A and B acknowledge a write while C is down. B is then rolled back to a snapshot from before it, A is down, and C starts. In the other execution the write never happened, B lost power at the time of
the snapshot, and A is only cut off. B and C must serve in the second. [No evidence outside their disks](bugs/block-rollback-without-witness.md) separates the two.

The argument holds for the machines that Cutline assumes. A monotonic counter in hardware that no snapshot restores would separate them, at one increment for each fsync.
Test: `TestBlockRollbackLosesWriteOnlyWithoutWitness`.

## A revoked grant on a cut-off node

A region is cut off, and a principal writes to one of its cells. In one execution the root has revoked its grant since the partition began, and in the other it has not. The write must be accepted in the second.

The argument holds for writes. The two promises alone would permit a maximum age of the grants for reads. That would stop all readers of an isolated region, against invariant I8, and
a revoked writer could still read through conditions and transactions. Test: `TestCutOffNodeHonoursRevokedGrantUntilItReconnects`.

## A second review of two limits

This review checked the rollback and the restarted majority against the requirements alone. Two sentences apply: "During partitions, cells with a majority keep accepting writes",
and "No crash of a minority of any cell or of the root loses it". Neither promises anything for a disk that loses fsynced data, or for a forced recovery. The first has no exception for a restart.

| Case | Verdict |
| --- | --- |
| A rollback that no reachable node has seen | It follows. B and C have the disks and messages of a run in which B lost power and A is cut off, and must serve. |
| The majority of a cell restarts, and reaches no node that knows of its recovery | It follows, for the same reason. A lease or a wait for the root would stop it in a partition. |
| A reachable node knows of either, but is no witness | It did not follow: asking costs no promise. [Fixed](bugs/restart-asks-only-its-witnesses.md). |
| The writes are dropped when the epochs meet | It follows. Both epochs may have acknowledged a conditional put of one version, and published cuts are final. `fenced/` keeps the writes. |
| A reachable root has a cut with the rolled-back write, but no node has a later stamp of that disk | It does not follow, and is open. See below. |
| A restarted majority of the root acknowledges settings | It did not follow, because only cells must accept writes. [Fixed](bugs/root-without-only-surviving-zone-acknowledges-changes.md). |
| A restarted majority of the root seals cuts, which later read as lost | It does not follow strictly, because cuts may be delayed in a partition. But the same messages arrive after a power loss that one machine does not survive. Waiting would then stop cuts, scans and collection until an operator acts, and one silent part must not freeze the cuts. No code was tried. |

The first case that does not follow and is open needs a snapshot from the last second or so before B stopped, because B sends its stamp to another region twice a second.
B and C could refuse if the position at the root is above every revision in their logs. They must do so before an election, whose first entry supersedes the log of A.
Each admission with a silent voter would then load the cell and ask the root, and a wrong comparison across a split, a merge or a lost interval would stop an intact majority. No code was tried.

## A review of five unrecognizable cases

| Case | Attempt to refute it | Verdict |
| --- | --- | --- |
| A restored cluster | Give each cluster its own residue of revisions. | It holds while one number is both a time and a revision: the new cluster must answer for every time. That is a choice of the API, which programs of 0.5 rely on. |
| A failed retry | Drop the uncommitted entries of the source. | It holds. That would lose acknowledged writes that a survivor has, after every power loss of a region. |
| A client of 0.3 | Refuse each client that names no release, since only 0.5 is supported. | It holds, but not because of 0.4: a generated gRPC client that follows the manual of 0.5 names none either. The manual now says that. |
| A late `Unlock` | Give each repeated `Lock` a new key, or honour the deadline of the `Unlock`. | It holds. A delayed `Lock` would then invalidate the key of the holder, and a gRPC timeout starts only when the call arrives. |
| A rollback in place | Ask the root. | It holds only without a reachable root. The README had that exception, and the fault model now has it too. |

## What did not move

Encryption at rest is a missing feature, and the manual describes volume encryption. All other known issues are bugs.

## The bounds of each limit

| Limit | Why | Bound |
| --- | --- | --- |
| **A forced recovery loses an interval.** Acknowledged writes that no survivor has are lost, and so are the last cuts and changes of a recovered root. | A majority acknowledges writes that no other machine has received. | It needs `--accept-data-loss`. [`recover` reports the interval](../docs/recovery.md#lost-intervals), reads within it fail, and no revision or cut number gets a second meaning. An unseen clock step breaks that, which is a [known issue](../README.md#known-issues). |
| **A cut-off majority keeps writing after its recovery,** and those writes are lost. So does the majority of a cell without mirrors that restarts and reaches no survivor. Such a root seals cuts, and [refuses changes of settings](../docs/recovery.md#changes-that-the-root-refuses). | It receives the same messages as in a partition without a recovery. | You name the nodes that are stopped for good with `--stopped`. The earlier epoch is [fenced](../docs/recovery.md#nodes-that-return) at its first contact with a survivor, and `inspect` prints its writes. |
| **A recovery can apply a write whose retry failed its condition.** | The source has the same log whether the lost majority failed the retry or acknowledged it. It keeps the write. | Each node remembers the last 1,024 writes that it has repeated itself and that have failed, and the recovery omits those of running survivors. That excludes etcd requests, and transactions whose `else` has operations. Any other such write and its failure both lie in the lost interval, in which every outcome is unknown. |
| **A block-level rollback that no witness saw is undetected,** and acknowledged writes can then be missing. That is a snapshot or a restore in place that keeps the inode of the marker file, on the same volume or on one without a serial number. | The disks equal those of a run without the writes. | Any reachable [witness](../docs/fault-model.md#lost-and-old-disks) that has saved a newer sequence detects it. No peer has seen the last writes that a node acknowledged while its messages were lost. A restore into new files is always detected as a copy, and so is one to a new NVMe, SCSI or virtio volume, except under btrfs or ZFS. |
| **A node that is cut off from the root honours a revoked grant.** | It receives the same messages as if the grant were still valid. | The revocation [exits 6 and names that node](../docs/security.md#when-a-change-takes-effect), which enforces it from its first fetch of the directory. To end the access sooner, stop the node. |

If a majority of a group starts on older copies that you [confirm](../docs/fault-model.md#moving-or-restoring-a-cluster), or on block-level rollbacks, and no witness that saw more is reachable, the group serves the older state. After a start of the whole cluster, stop all nodes before you start any on its intact directory; the writes made meanwhile are lost. An intact disk that meets a witness of the other history counts as rolled back, and its data is kept in `fenced/`. A replica that finds other committed entries at its leader is [fenced](../docs/recovery.md#nodes-that-return). Stop its node, run `recover` if the group has no majority then, and start the node again: its data moves to `fenced/` once the replica is replaced. |
