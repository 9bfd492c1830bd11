# The oldest release in a cluster

## Problem

14cca3b could share a cluster with four earlier releases. Nine feature levels had at least 76 uses in 46 files, and four known issues existed only during such upgrades or with such clients.
The branches can go only if an older peer is really refused, but no release sends its version in the handshake, and 14cca3b must still connect.

The minimum was 0.3 up to release 0.5, and is [now 0.5](#raising-the-minimum-to-05).

## Peers

| Option | Result |
| --- | --- |
| A new protocol version, and the old one towards nodes that the directory lists at level 8 | Rejected: a node with an outdated directory dials the wrong one, and needs a fallback. |
| A further field in the hello | Rejected: 14cca3b refuses trailing bytes. |
| Refuse to start on a directory below level 8 | Rejected: the data of every release must open. |
| Mark this release in header bits that all earlier handshakes ignore, and admit an unmarked peer only at level 8 | Chosen. |

Level 8 means that every node has advertised it, and a release below it stops at such a directory. So an unmarked peer of that cluster is 14cca3b, or c5dc526, which has the same level and
cannot be told from it. A node that an operator has rolled back below level 8 before it learned that level is admitted until it fetches the directory, as before.

A cluster below level 8 therefore runs only with marked nodes. Its root leader advertises its own level for all nodes, dead ones included, and skips level 8, at which old nodes would be admitted again.
Cells serve at once. Root changes are refused for those seconds, because the root applies them by the level in its state, and would drop the author of a grant, for example.

Decoders of peer messages still accept the short forms: a node of 14cca3b sends them until its own directory has level 8.

## Clients

The backup of 33a7810 drops TTLs and leases, and that of 7bd288b stores deadlines without the outages since their writes. Neither client names itself.

| Option | Result |
| --- | --- |
| Require a version header | Rejected: clients of 14cca3b and plain gRPC clients have none. |
| Refuse a scan without `current_deadlines` at the first TTL | Rejected for the same reason. |
| Refuse `ListBoundaries` for the headers of those two builds | Chosen. Both backups call it before they read a row. |

Those headers are the user agent of gRPC 1.86.0, the content type of a forced codec, and no cluster ID. A plain Go client with that version and a forced codec matches too, in that one call, and the error
tells it which header to send. With another version of gRPC, [the preceding calls](bugs/old-backup-commands-drop-settings.md) identify the backup.

## Raising the minimum to 0.5

28 levels had 86 uses outside the state machines. 0.4 and 0.5 send the same mark, so this release sends the next one, and admits theirs only at level 27, that of 0.5.

| Question | Decision |
| --- | --- |
| The level of a stopped cluster below 27 | Its root leader [finalizes](finalized-upgrades.md) the current level in one entry, after a confirmed read of the directory. Stopping at 27 would admit a returning node of 0.4, and no release could be gone back to anyway. |
| Cells before that entry | They use the current rules at once, because no earlier node can connect. Root changes are refused. |
| The padded WAL manifest, and the saved parts of a checkpoint | They still wait for level 27, so that a node which was upgraded too early can go back to 0.4. |
| The checks that refuse the backups of old clients | Kept. Without them, such a backup would exit 0 and omit TTLs or settings. A client that sends `cutline-client-release` skips them. |
| The sender of the lock commands of 0.3 | Deleted. The simulation used it to create such locks, so their migration is now tested only with the real release: its fixture, its replayed log, and an upgraded cluster. |

The apply rules of all earlier entries remain, and so do the decoders of stored tokens and errors.

## Tests

`make test-upgrade` checks that 7bd288b, 14cca3b and a6f3282a are refused as peers and can go back, that their stopped clusters are upgraded without a dead node, and which backups are refused.

## Nodes and data of earlier releases

| Case | Behaviour |
| --- | --- |
| The root was recovered before the end of the upgrade from 0.3 | The request IDs of earlier principals are scoped by their ID instead of their name. A new principal is therefore refused each write until every node has reached the upgraded root or is decommissioned, and each whose deadline is at most 65 s after that moment. One that 0.3 created in a recovered root is refused likewise after each recovery of the root. |
| The name of a decommissioned node was in use again before that upgrade | It needs no [incarnation](../docs/security.md#revocation) until its next decommission. |
| A lease is restored from a backup of 0.3 or earlier | It gets its whole TTL. |
| Grants are restored from a backup before 0.3 that names no author of a grant | Each `admin` grant of a prefix counts as set by the administrator of a prefix, and so permits no split. Set those again that an administrator of all keys had set. |
| A backup of 0.1 | It can be restored, but cannot start a chain of incremental backups. |
| 0.1 stored a row under a key with the [form of a lease](../docs/leases.md#storage-backups-and-limits) | It can be overwritten and restored, but not imported. |
