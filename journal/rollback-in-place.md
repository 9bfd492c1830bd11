# A rollback in place, where other evidence exists

## Problem

A rollback that no reachable node has seen [is a limit of the promises](limits-of-the-promises.md#a-block-rollback-that-no-witness-saw). Two cases do not follow from that argument, because a reachable node knows of the lost write,
although it has no later stamp of the disk.

## Built: the log of a reachable voter

A [follower acknowledges](follower-commit.md) a write while its messages are lost, and is rolled back. The former leader then reports that entry in its admission reply, which an intact disk used to ignore.
The test of the known bug asserted only that the rollback is undetected. With a read at its end, the follower and the lagging voter replaced the write in 5 of 12 seeds.

| Option | Result |
| --- | --- |
| The floor of a copied disk, at every start | Rejected earlier. If the voter with the best log dies after its reply, an intact majority has no leader. |
| **A floor that ends when its voter is down, or after 5 s** | Chosen. No seed of 12 loses the write. |
| Also delay the admission for up to 1 s, until each live voter has replied | Tried, with the same 12 seeds. It delays each start beside a node that is still verifying its disk, and failed the scripts that admit a replica with one reply. A reply after the admission counts instead. |

The floor restricts only votes, campaigns and the samples of quorum reads, so it cannot violate a rule of Raft. A restart can take up to 5 s longer if the voter with the best log runs but cannot lead, as during a long load.
The write is still lost if that lasts longer, or if an election ends before the reply arrives.

To measure that cost, three processes with 12 cells and 200,000 keys were killed at 10,000 writes/s, and started again. The table has the seconds until each cell had acknowledged a put.
The versions alternated on three cores of a busy machine. The page cache survived, unlike in a power loss. No start came near the 5 s.

| Logs | 0.5 | With the floor |
| --- | --- | --- |
| Equal | 3.13, 0.76, 1.70 | 1.24, 1.56, 1.12 |
| One node was paused for the last 2 s | 3.08, 1.55, 1.57 | 1.58, 1.99, 1.54 |

## Not built: the position at the root

A cut can contain a write whose follower has sent no later stamp to another region. Those stamps travel twice a second, so the snapshot must be from about the last second of that node, or from a time at which it reached only its own region.

| Option | Obstacle |
| --- | --- |
| No replica campaigns while the latest cut has a higher position than its log can reach | A log has no revisions until it is applied, and its uncommitted part must not be. One etcd command can take any number of revisions, so no bound follows from the entries. A bound that is too low stops an intact majority after a power loss. One with the 5 s that `after_revision` may be ahead misses the whole window. |
| Reports and cuts carry the term and index of each position, which become the floor above | Exact. It adds two numbers for each cell to each report and to the root's state, and needs rules for splits, merges and recoveries. Each start with a silent voter must wait for the root or a timeout. |
| Reports carry the stamps that the leader has seen, which makes the root's leader a witness | Exact, with one stamp for each node and no new rule. The root's leader must keep those stamps across its own failover. This is the smallest design. |
