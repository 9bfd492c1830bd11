# The Raft host: elections, reads and catch-up outside the library

## Problem

etcd's Raft library assumes one group per process. Three of its mechanisms do not suit hundreds of groups per node, or a
simulation that must replay from a seed.

## Elections

The library times elections by ticking followers, with a timeout from a global `crypto/rand` source.

| Option | Assessment |
| --- | --- |
| Tick all groups, and seed the global source with `testing/cryptotest` | Works only in tests, one seed at a time per process. Failover takes an election timeout. Not built. |
| Never tick followers; the host calls `ForgetLeader` and `Campaign` | Chosen. The random timeout is never read, so seeds run in parallel in one process. Failover starts from the node-pair detector. |

A follower that is never ticked always counts as within the leader's lease, so it ignores votes until it has forgotten the leader
by itself. That is the behaviour that CheckQuorum is for. One trap: a fixed retry interval aborts every election on a disk whose
fsync takes longer, so the delay doubles with each term that ends without a leader.

## Reads

`ReadIndex` broadcasts a heartbeat per call, and has a stale-read fault in v3.6. The host runs its own round, on the replica that
has the read. A follower in a group of three counts itself and the leader as the majority, so its read takes one round trip, not
the two of asking the leader to run a round. Round numbers start at a random value, so that a reply to an earlier process cannot
confirm a read.

## Catch-up

| Option | Assessment |
| --- | --- |
| The leader pushes a snapshot, and the follower steps `MsgSnap` | Needs transfer state on the leader, ordering with the asynchronous append queue, and a separate path for a corrupt file. Not built. |
| The follower pulls a checkpoint, and restarts its `RawNode` from it | Chosen. A restart, a new learner, a lagging follower and a corrupt file share one path. |

The WAL knows only *base records*, each a complete image of a group's Raft state. One is written after each checkpoint, and it
serves as truncation point, as log reset after a copy, and as the commit point that switches to the copy's directory. A first sketch
had no reset and reconciled the log with the manifest at each start. It was wrong: entries appended after a discarded, conflicting
suffix would have been discarded again by the next start.

## Executors instead of goroutines

`testing/synctest` gives virtual time, but goroutine order and `select` stay random, so a failure would not replay. All node logic
is therefore written as tasks on injected executors. `TestSeedReplaysRun` compares the hash of all events and messages of two runs.
The cost is callback style, and that the simulation cannot show data races.
