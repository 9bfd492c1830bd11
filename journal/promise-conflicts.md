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
