# Upgrades that an operator finalizes

## Problem

The root enabled a feature level as soon as the last node had advertised it, so an upgrade was irreversible before anyone could watch the new release run.
The replacement must work beside root replicas of 0.5. They still enable any level that all nodes have advertised, and stop at an unknown change or JSON field.

## Options

These were compared by reasoning, not measured.

| Option | Result |
| --- | --- |
| Advertise the new level, and let apply ignore it | Rejected: a replica of 0.5 enables it, also when it replays the log after a rollback. |
| Store the release of each node in the directory | Rejected: 0.5 refuses the field. A node that is down therefore has no release in the status. |
| Finalize with one advertisement for each node | Rejected: after an interruption, the removal of a node would complete it. |
| A new change that apply checks against the nodes | Rejected: a refused entry would still stop 0.5, and so end the rollback without finalizing. |
| Nodes advertise at most the level of 0.5. The answering node asks all for their release, and proposes a change that always succeeds | Chosen. |

A node that joins or goes back between that survey and the entry is refused by its peers or stops, and keeps its data. A node that is down blocks the command, because its binary is unknown.

A node that joins is recorded with its real level, and lowers that after its first sync with the root. A replica of 0.5 would enable the level only if no node were left that had synced.

A recovery of the root used to enable the level that all nodes supported. It now does so only below the level of 0.5.

## The status

The releases travel in the health reports, whose unknown fields 0.5 ignores. A node that answers without a release runs 0.5. In a large cluster, a delegate of 0.5 drops the releases of its set, so the observer then asks
those nodes directly. An observer of 0.5 reports no release at all, so the command calls `DescribeNode` on each live node.

## Tests

`TestFeatureLevelRisesOnlyOnFinalization` in the simulation, and `TestEarlierReleaseIsUpgradedAndRolledBackUnderLoad` with the binary of 0.5.
