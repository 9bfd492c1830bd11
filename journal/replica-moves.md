# Moving replicas

## Problem

The first version only replaced a lost disk: add a learner, remove the lost voter, promote the learner. A balancer moves replicas that are alive,
thousands of times in the life of a cluster, so a window of risk in each move adds up. Removed replicas were also never deleted.

## The order of steps

These options were compared by the faults that they survive; only the last was built.

| Option | Voters in between | What one fault does there |
| --- | --- | --- |
| Remove, then promote (the first version) | 2 | One lost disk leaves no majority for good. It was acceptable only because the removed voter was lost already. |
| Promote, then remove | 4, two in one zone | The loss of that zone leaves 2 of 4. A move to another region takes three such rounds, with commits across regions throughout. |
| Joint consensus | 3 old and 3 new | Any one node or zone may fail. A move to another region is one round. |

Joint consensus cost a second majority in read confirmation, admission and the liveness check: one function, `Membership.HasQuorum`. It also
replaced the special case by which a restored disk need not hear from the voter that it replaces: a learner now asks the voters of the target.

The target is stored in the membership, not in the root or the balancer. A move therefore needs no coordinator that could fail, and the balancer needs
no election: two balancers at worst make requests for a generation that has passed.

## Deleting a removed replica

Deleting as soon as the removal is applied is safe but not live. The Raft library applies a membership when it is committed. If only the leader and
the removed replica know of the commit, and the leader is lost, the other two are still joint and wait for the vote of a replica that no longer exists.

- Keeping the replica until all new voters have applied the removal does not suffice: its log can be the longest, so it refuses its vote, and
  as a non-member it cannot campaign.
- Chosen: a membership carries the term of its entry, so it identifies that entry. Whoever holds a committed membership (a peer, a tombstone, the
  directory) can tell a voter that the entry is committed. `TestVotersLearnOfRemovalFromTombstone` constructs the case.

The tombstone is a base record in the WAL, so it replaces the replica's state atomically. The files are deleted after it is durable.

## Moves between regions

A group whose voters span regions uses the election timing of the root. With the regional 50 ms between campaigns, a candidate would restart its own
election before a vote had returned.

**Wrong guess:** that the existing copy would do. It requested one chunk of one file per round trip. In the first 40 random seeds with region moves, 6 never
finished: each copy of some dozens of small files took 2.5 s, by when the leader's log had moved on ([bug](bugs/remote-copy-never-converged.md)).
A round trip now carries up to 64 chunks, and 4 MiB between regions.
