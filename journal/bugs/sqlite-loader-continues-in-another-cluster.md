# The SQLite loader continued from the cut number of another cluster

**Found by** a lead of independent testing of the clients, reproduced with two successive `cutline dev` clusters at one address.

**Symptom.** After the cluster was recreated, the loader exited 0. Its table had the writes of the old cluster through cut 4, and lacked those of the new one through that number.

**Cause.** It stored only a cut number, and each new cluster starts at 1. A restored cluster refuses the numbers of its source as expired. Checkpoints and resume tokens already name their cluster.

**Fix.** Each JSON `end_of_cut` has `cluster_id`, because `status` needs `read` on all keys. The loader stores it for each prefix, and exits 1 instead of committing a cut of another cluster.

**Cost.** 42 bytes for each such line. The loader needs the command of this release. A database of the earlier loader adopts the cluster of its next run.

**Test.** `TestSQLiteExampleRefusesAnotherCluster`.
