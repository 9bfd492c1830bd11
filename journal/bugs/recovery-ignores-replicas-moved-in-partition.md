# A recovery did not ask for the nodes to which a cut-off majority had moved its replicas

**Found by** a review of the [fix for moved mirrors](mirror-moved-to-bystander-admits-superseded-cell.md), and shown in the simulation.

**Symptom.** A root majority moved a replica during a partition, and was then lost and recovered. After its restart in isolation it trusted that running replica, and acknowledged changes that were dropped.
A cut-off cell that had replaced its dead voters needed no restart: `recover` accepted the names of those three, while their successors kept acknowledging puts.
Independent testing of the operator's tools found a third form: a mirror that only the lost root had recorded admitted its superseded cell.

**Cause.** `--stopped` had to name only the membership that the survivors knew. A group changes its membership without them.

**Fix.** It must name each silent node that can have got a replica: any node for the root, and for a cell those in the regions of its replicas and of its rule. The runbook had always required them to be stopped.

| Option, not built | Result |
| --- | --- |
| Trust no running root replica | Each restart of a root node needs an operator while any present or former root node is down. |
| Trust a root replica only once each former root node knows of it | An ordinary repair then yields an untrusted leader, whose changes each need a round trip to a trusted replica. It does nothing for cells. |

**Cost.** A recovery waits while such a node is merely cut off, until it is reconnected or stopped. Scripts that name only the nodes with replicas exit 4.
As before, the command cannot check the statement, and cannot list a node that has joined on the other side of the partition.

**Tests.** `TestRootRecoveryNeedsNameOfNodeWithReplicaFromPartition`, `TestCellRecoveryNeedsNamesOfNodesWithVotersFromPartition`.
