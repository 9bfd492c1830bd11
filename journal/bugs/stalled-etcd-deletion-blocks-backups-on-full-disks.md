# Without a free block, a large etcd deletion stalls and blocks backups (open)

**Found by.** Independent testing of etcd namespaces at 77f63644.

**Symptom.** On three disks without a free block, a `DeleteRange` of 300,000 keys stopped halfway. Each scan or backup of the namespace was refused until space was added. The deletion then completed.

**Cause.** No flush succeeds, so the unflushed history reaches the limit at which `checkFlushBacklog` refuses steps. The stall is older than [the intent of the steps](cuts-hold-half-of-etcd-transaction.md). Without that intent, the backup succeeded with half of the deletion, which is worse.

**Fix.** None was built.

| Option | Assessment |
| --- | --- |
| Exempt the steps from that limit | Their history then has no bound in memory, and a replica stops applying entries at a multiple of the same limit. |
| Refuse the first step without space for all | It does not cover a disk that fills during the steps, and an expiry cannot be refused. |
| Serve snapshots from before the first step | Reads as of an earlier revision need no change, but a backup at the latest cut must have the deletion. |

**Test.** `simulation.TestKnownBugLargeEtcdDeletionStallsWithoutFreeBlock`.
