# Conflicts between the promises of 7bd288b

An audit of the documents at 7bd288b found 29 statements that weakened or contradicted a requirement, a guarantee or each other. These are their outcomes, by the labels of that audit.
*Fixed* is a change of the system. *Open* has its exception beside the promise, and a line in the [known issues](../README.md#known-issues). *Wording* is intended behaviour that the promise now states.

| Label | Conflict | Outcome |
| --- | --- | --- |
| B1 | A recovered cell acknowledged writes from one disk. | [Fixed](bugs/recovered-cell-acknowledged-from-one-disk.md). |
| B3 | Two epochs of a cell can both serve. | Open, for a majority that still runs or reaches no survivor. The README and I2 state it. |
| B4 | A cut is not readable for ever. | Wording for the retention. Open for lost intervals. |
| B7 | A cut-off region fills its disks, and one failed 1% of its requests at the full load. | Open, both. |
| B9 | A write to an unreachable cell can have an unknown outcome. | Wording: no node can know whether a write that it has sent was committed. |
| B10 | A slow cell delays more than its own writes. | Wording for the reads of its range. Open for the p99 beside a hot cell. |
| B13 | The full load is unproven. | Open. |
| W3 | A write is applied at most once only for one request ID. | Wording, in the README and I9. |
| C8 | Causal closure needs `after_revision` or the clock offset. | Wording, in the walkthrough and the architecture. |
| D3 | Five replicas elected no leader through an outdated one. | [Fixed](bugs/majority-through-lagging-replica-elects-no-leader.md). [Open](bugs/restarted-voter-blocks-majority-through-one-replica.md) after a restart of another voter. |
| D8 | A rollback without a witness is undetected. | [Open](bugs/block-rollback-without-witness.md). |
| D11 | A replica with a corrupt history file votes. | Wording: its log is intact, and it answers no request. |
| D13 | A majority on older directories served the older state. | [Fixed](bugs/cluster-on-older-copies-serves-older-state.md) for copies. A rollback in place is D8. |
| D15 | Clocks decided more than the fault model said. | Fixed for TTLs (L1), watches (F6) and [stale cuts](bugs/slow-clock-hid-stale-cut.md). Open for availability above an offset of 2 s. |
| P6 | A partition stops a cell that is moving between regions. | [Open](bugs/partition-interrupts-move-between-regions.md). |
| T10 | A `rule set` that failed as invalid at a concurrent split kept its other settings. | [Fixed](bugs/invalid-rule-change-keeps-other-settings.md). |
| F6 | A watch without a start missed writes to a lagging range. | [Fixed](bugs/watch-without-start-misses-lagging-range.md). |
| L1 | A quick restart or a move shortened a TTL. | [Fixed](bugs/leader-with-time-ahead-shortens-ttl.md). |
| L6 | Two pages differed on the revisions at which the keys of a lease are deleted. | Wording: a batch of 256 keys grows to complete a key group. Several revisions are open for the etcd API. |
| L8 | Two holders had valid tokens after a recovery. | [Fixed](bugs/fenced-write-outlasts-recovery.md). The known issues have the remaining cases of a lease with several locks. |
| L10 | A prefix deletion is atomic only for key groups of up to 10,000 keys. | Wording, in the page on leases. |
| E2 | Some etcd requests succeed with other semantics. | Wording: the page points to its table. Equal revisions are [fixed](bugs/etcd-transactions-of-distant-cells-share-revision.md) for transactions. |
| E3 | etcd headers were out of order across cells. | [Fixed](bugs/etcd-header-omits-write-to-other-cell.md). Wording for `serializable` reads. Open for a cut-off cell whose clock moves. |
| K13 | Restored keys with a lease lost their version and writer. | [Fixed](bugs/restore-changes-owners-and-versions-of-leases.md). Wording for the administrator that the writer needs. |
| K16 | An unchanged repeat of a full restore fails. | Wording: `--resume` completes it, as the package comment says. |
| R3 | A restarted mirrored cell waits for another region. | Open. The page says that the remedy needs the root. |
| N2 | A cluster that 33a7810 created read times before its creation as empty. | [Fixed](bugs/times-before-creation-read-as-empty.md), except for 2 minutes, which are open. |
| U2 | "Existing clients keep working" preceded breaking changes. | Wording, in the changelog. |
| S8 | A revoked grant outlasts the reconnection of a pending node, by one fetch. | [Open](bugs/isolated-node-honours-revoked-grant.md). The comments of `UpdateAccess` state the delay. |

# Conflicts between the promises of a6f3282a

An audit of the documents of release 0.4 found 74 such statements, and that the headline promises omitted their exceptions. Statements with one subject share a row.
*Stated* is an exception that follows from the requirements or from a fix, and now stands beside its promise. *Open* also has a line in the known issues, and an expected-failure test unless noted.

| Subject | Outcome |
| --- | --- |
| Early expiry of leases after a clock step | Fixed. Open for renewals that an overload delays. |
| The context of a lock that a put has taken | Fixed. |
| Parts of a large etcd deletion in cuts | Fixed. |
| Confirmed copies lost writes without a reported interval | Fixed. Stated in the README. |
| Audit records lost in a flood | Fixed. |
| Untraced seeds that might be wrong answers | Traced: one was a fault of its test, and the other is fixed. |
| The README required a fully connected majority | The stronger promise holds: one replica that reaches a majority. |
| Majorities that wait: restarts with mirrors, after a failed `recover` or among five voters; merges; moves between regions | Open, and linked from the README's guarantee and the fault model. |
| Keys in doubt refuse requests in a healthy cell | Stated: their outcome would be a guess. |
| The horizon departs from reported positions, and follows a slow cell | Stated: snapshots must hold whole transactions. The reported view remains, and waits only for keys in doubt. |
| A cut is not causally closed; an as-of read needs `after_revision` or the clocks | Stated: no leader sees all writes. |
| An unknown outcome besides a refusal, also for a retry that is `INVALID` | Stated: the table of errors describes one attempt. |
| A forced recovery loses writes and cuts; voters across regions need another region | Stated, in the README and the edge cases. |
| The lost interval ends early after an unseen clock step, which affects reads and tokens | Open, and linked from the promises on clocks, intervals and tokens. |
| A returning majority without a survivor; a rollback in place; a lost disk plus a copy | Open. |
| A cell that returns with a lost merge | It serves after `recover`, as the page on merges says. |
| Bounded reads are not linearizable | Stated. [Open](bugs/bounded-read-exceeds-bound-after-freeze.md), and newly listed, after a freeze of both clocks. |
| Reads and deletes on a full cell | Open for disks without a free block. [Newly listed](bugs/full-cell-refuses-deletes.md) for deletes behind 16 MiB of retry results. |
| The memory budget does not bound a follower | [Open](bugs/follower-grows-beyond-memory-budget.md), and newly listed. |
| Huge revisions on slow nodes, later revisions of the source of a restore, watches of clients of 0.3 | Open. |
| The age of a cache under contention; an unknown outcome under overload | Open, without a test, because no run reproduces them now. |
| A grace period and clock steps extend deadlines | Stated: they prevent early expiry. |
| A revoked grant on a node that is cut off | Stated: cells must serve in a partition. |
| A watch without a start needs a cut | Only if a range lags, as the code does. |
| Exit code 5 of `recover` | The promise holds: a change that may commit is an unknown outcome. Only the waiting replicas cannot tell. |
| `physical` compaction keeps the last 10 s | Stated: it fails no current watch. |
| The design load and 1,000 machines | A limit in the README. The figure for 1,000 is marked as computed. |
| Disk pressure shortens windows; pod names as zones; the build c5dc526 | No conflict: the first is an option that is off by default, the second holds for the permitted three pods, and the third was no release. |
| Demotion after 4 to 9 s | No conflict: 12 s is the window in which the stalls count. |
| Comments in the API on key groups, on updates of watches and on the reported view; `diff --as-reported`; limits of transactions and of the etcd API; exit code 4 of `txn`; `--tls` of `dev`; puts above the memory budget | Outdated or incomplete text, corrected from the code. |
| `OVERLOADED` for cuts, growing bursts, steps back of one node, zones during a move, votes after a restart, changes of group depth, clocks of a namespace, the grant for monitoring, leaders under overload | Two pages described different cases. Each promise now names the other case, or has lost a dead reference. |
