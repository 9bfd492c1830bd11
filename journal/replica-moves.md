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

## The exact steps of a move

| Step | Membership | Ends when |
| --- | --- | --- |
| 1 | The new replicas are learners. Each copies the current state, then follows the log. | All have caught up, and two of the remaining replicas have the [older history](../docs/placement.md#older-history). The move is cancelled if one is silent for 10 s, reaches no majority of the voters for that long, or has not caught up in 30 minutes. A first copy that makes progress may take longer. |
| 2 | Joint consensus: each decision needs a majority of the old voters and one of the new. | A new voter leads, and has committed one more entry. An old one first transfers the leadership. |
| 3 | The new voters alone. One that has this step in its log needs no old voter to be elected. | One more entry is committed, which tells a majority that step 3 is. Until then `status` lists the old voters as `replicas`, and no node of the group is safe to stop. |

Within a region, the group survives the loss of any one node or zone at every step. A dead replica counts as that loss until step 3 ends. A cell does not split while it moves.

A removed replica frees its memory, files and log once it learns that step 3 is committed. It leaves a *tombstone* of about 50 bytes in the WAL,
so that no delayed message can create it again. A node with an outdated route is sent on by the tombstone, or asks the other nodes of the region;
neither needs the root.
