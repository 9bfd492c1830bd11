# The oldest release in a cluster

## Problem

14cca3b could share a cluster with four earlier releases. Nine feature levels had at least 76 uses in 46 files, and four known issues existed only during such upgrades or with such clients.
The branches can go only if an older peer is really refused, but no release sends its version in the handshake, and 14cca3b must still connect.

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

## Tests

`make test-upgrade` builds four earlier releases. It upgrades six nodes of 14cca3b one at a time under the recorded workload, with one rollback. It also checks that 7bd288b and a30d092 are refused
as peers and can go back, that their stopped clusters are upgraded without a dead node, and which backups are refused.
