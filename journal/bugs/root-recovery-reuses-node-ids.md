# A recovered root reused node IDs

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** Three healthy nodes abandoned their disks when a lost node returned, because it challenged them with the stamps of the nodes that had
  their IDs before.
- **Cause:** An ID was the number of nodes plus one, and the recovery had lost three joins.
- **Fix:** The epoch of the root is the high part of each new ID. A node that gets a directory of a later epoch first saves what that lacks of its own
  (`lost-changes`), and reports it to the root. Nodes whose joins were lost therefore return with their IDs and disks. Making them join as new nodes
  was rejected: they may hold the majority of a cell.
- **Cost:** A new root change at the new feature level, and a new file on the nodes of a recovered cluster. The look-up of such a returned node takes
  linear time.
- **Test:** `TestRecoveredRootReusesNoNodeIDAndRegainsNodes`.
- **During an upgrade:** IDs still repeated below the feature level, which dead nodes never advertise. The recovery now enables that level itself, and is
  refused while a node that answers has not reported it. Refusing joins instead was rejected: the replicas of the dead nodes could then never be
  replaced. The cost is that survivors must be upgraded first, and other nodes before they return (`TestRootRecoveryDuringUpgradeReusesNoNodeID`).
- **Limits:** A node of an earlier release that receives the command does neither, so [the client refuses it](recover-root-through-old-node-skips-upgrade-check.md). A node whose join was lost returns only after a member that knew of the
  join has returned.
