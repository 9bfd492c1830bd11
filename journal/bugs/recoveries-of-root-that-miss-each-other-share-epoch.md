# The nodes of an earlier recovery of the root undid a later one

**Found by** a review of the [same bug in cells](returning-cell-replaces-second-recovery-of-same-epoch.md). Release 0.4 has it too.

**Symptom.** The root and a cell were recovered while a region was down. After a second disaster, that region recovered both again. When the nodes of the first recovery returned,
a put that the second had acknowledged was gone, in each of 12 simulated runs. Two restores of the same copies have the same relation.

**Cause.** Both recoveries chose the same epochs, so neither fenced the other, and the replicas with more changes of membership won.

**Fix.** A recovery of the root has an ID from its epoch and its time, and each peer message names the last one of its sender. A node drops the messages of a recovery that it does not know, and fetches that directory.
If the two have different recoveries into one epoch, the node of the earlier one abandons its disk as diverged, as after a start on an older copy. `recover` can continue cells from its checkpoints.

Independent testing of the first version found that it needed more:

- Added nodes of both recoveries share IDs, so their certificates failed each handshake, and no message arrived. A rejected handshake now carries the recovery IDs.
- Under TLS, the later nodes obeyed a decommission by the earlier ones, and stopped. A node now ignores that from a peer whose last recovery is earlier than its own.
- `recover` ignored the checkpoints of disks that only the earlier directory lists, and [preferred an outdated voter](recovery-prefers-outdated-voter-to-abandoned-replica.md) to them.
- A higher epoch with an earlier time also counted as a conflict. One interrupted recovery with wrong clocks could then have made all other nodes abandon their disks, so that rule was removed.

| Option, not built | Result |
| --- | --- |
| An epoch that depends on the source | One recovery fences the other, but it may be the earlier one. Each source has the same state whichever came first, so only clocks can order them. |
| An epoch from the time | It has 12 bits in generations, replica IDs, node IDs and reports. |
| The ID only in the handshake | A node that has missed both recoveries adopts one while it has connections to the other. |
| The later root recovers all shared groups again | The returning nodes would keep their disks, but their IDs may belong to other nodes by then. |

**Cost.** After a recovery of the root, each peer message has 8 more bytes. A further recovery drops messages for one round trip. The returning nodes lose all their replicas, even those of cells that nobody has recovered.
The order depends on the clocks of both recoveries, as their cut numbers do. Recoveries below `FeatureLevelCorrectedApply` have no ID.

**Tests.** `TestLaterRecoveryOfRootSupersedesOneThatItHasMissed`, in the simulation and on real processes; `TestCellOfSupersededRootContinuesFromKeptCheckpoints`; `TestNodeThatOnlySupersededRootKnowsJoinsAgain`; `TestCellOnNodesOfSupersededRootContinuesFromKeptCheckpoints`.
The simulation has one reference log for an epoch, so these tests run without the invariants that need it.

## Open

| Case | Why | Test |
| --- | --- | --- |
| The earlier recovery has skipped an epoch. | It looks like the successor of an interrupted attempt. The pending record of each attempt could carry its ID, but a repeated command must find that record unchanged. | `TestKnownBugSupersededRootThatHasSkippedEpochPrevails` |
| The earlier nodes have decommissioned all later ones that run. | They dial none of them. Under TLS they must not believe a revoked certificate, which could otherwise make a whole cluster abandon its disks. | `TestKnownBugSupersededRootThatHasDecommissionedSurvivorsKeepsServing` |

**Since 0.6.** Divergence no longer depends on epochs, and a superseded node waits for an operator. Sides that have revoked each other still never meet. See [Lineages](../lineages.md).
