# Mirrors

## Problem

A region can be lost, and no write may wait for another region.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Transport | A change feed into cells of the other region | Rejected on paper. Revisions, results of retries and positions would differ, so no cut could be read there. |
| | A permanent Raft learner | Chosen. Copies, splits and snapshot reads exist already, and a recovery treats it as any replica. |
| Log for a slow mirror | None | Rejected on paper. Each short stall of the link would copy a whole cell across regions. |
| | The bounded log that any follower gets | Chosen. A cut-off mirror costs what a dead voter does. |
| A mirror that restarts without its voters | Wait for admission | Rejected. Cuts would become unreadable exactly when they are needed. |
| | Serve history at once | Chosen. An older disk has an older position, and reads up to a position are final. |

[Recovery](earlier-figures.md#mirrors-and-recovery) has the measurements.

## Limits

- A mirror holds the live table in memory although it serves only history. That lets it become a source within a second.
- Each mirror gets its own stream from the leader, so two mirror regions double the traffic that leaves the source.
