# A node with `--cluster-id` registered in another cluster that ran 7bd288b

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** That cluster added the node to its directory, and the node exited 2.

**Cause.** 7bd288b neither reads nor sends the cluster header of a join.

**Fix.** Before each join the node asks the endpoint for its cluster, through `DescribeNode` if no header names it. A node of 7bd288b that denies this
call [gets no join](node-of-earlier-release-names-no-cluster.md).

**Cost.** One or two more calls for each attempt to join.

**Tests.** `tests.TestNodeSendsNoJoinToOtherClusterOfEarlierRelease`.
