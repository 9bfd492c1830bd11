# Copying only the missed history

**Problem.** A leader keeps at most 1 GiB of log for its lagging followers, which a busy node fills in 30 s. A follower beyond that copied its whole
cell with all retained history, so a reboot cost in proportion to the retention. Options that are marked "reasoned" were not built.

| Option | Verdict |
| --- | --- |
| Keep the log on disk for longer | Reasoned. It stores each write twice, still ends somewhere, and the follower must apply every write again. |
| Make all replicas flush at the same revisions, and compare checksums | Reasoned. Merges and collection would have to agree too, and all replicas would write at once. |
| A second protocol that streams the change feed | Reasoned. It needs its own resumption, pacing and leases, and fails once the feed has expired. |
| **Keep the own files, and fetch the peer's files after the own head** | The same copy with a shorter manifest. The receiver decides, so a source of 14cca3b works too. |

The own files become hard links in the directory of the copy, which takes effect with one base record, as before. If the result does not open, the next attempt is a whole copy.

## What each part gains

The simulated follower of `TestReturningReplicaReceivesOnlyMissedWrites` has 6.25 MiB of history, and misses 1.6 MiB. A whole copy took 12.5 MiB, and 34.7 MiB with two splits during the outage.
The test now permits twice and three times the missed writes. [Performance](../docs/performance.md#a-long-outage) has the figures of real processes.

- **Trimming the first delta.** The first version copied the delta that straddles the head, and only changed its description. Merges had joined earlier writes into it,
  so one copy took 11.6 MB for 1.6 MB of missed values. The source now rewrites that delta in memory, up to the 32 MiB of a merge, and the same copy takes 1.8 MB.
  The position travels in a field that 14cca3b ignores. The changed description remains for that release, and for larger deltas, which are single flushes.
  Trimming broke resumption on 3 of 24 seeds of `TestInterruptedCopyResumes`: the first flush after the restart raised the head, and 5 MB were fetched again to omit almost nothing.
  A delta is now trimmed only if that saves an eighth. A copy that resumes with a higher head can still repeat one trimmed delta.
- **Few bases.** A cell writes a base whenever its deltas reach the live size, so copying all of them doubles the traffic. Copying none makes the chains as long as the outage.
  One is copied for each three times its size in deltas. If the source has collected deltas after the head, all its later bases are needed.
- **Children.** A child of a missed split has no files. It links those of the local ancestor, which cannot pass the split before its children are saved. Epochs of different groups
  cannot be compared, so this requires that neither was recovered. Each half fetches the deltas from before the split; trimming them to the keys of each was not built.

## Faults on the way

- A process that ends after linking leaves links in a directory that the next start resumes. If the next source has a longer file of that number, the resumed copy would
  append to a file of the live checkpoint. A marker file cannot prevent it, because an interrupted removal may take the marker first. A file of an earlier process is now continued in a new file.
- An interrupted copy closed its lease. The source had merged its files by the next attempt, so nothing that had arrived was of use. The lease now stays until its timeout.
- A further round began whenever the last had been shorter than the one before it, so a round of 6 MB was followed by one of 25 MB. It now begins only if it is smaller.
- The fast response with a manifest quadrupled the next batch, which then outlasted its calls on a link of 200 KiB/s. Only a response of at least half a batch raises the size now.

## Voting before the history has arrived

[Deferred history](deferred-history.md) has that design.

## The exact rules of a replica copy

A replica that has fallen behind its leader's log keeps its files, and copies only the history that it has missed, with at most a third more in bases.
The child of a split that its node has missed builds on the files of the parent, unless either was recovered; both then fetch what was missed before the split.
A replica that is new or has damaged files copies only the newest base and the later deltas, if the other files are over an eighth of those. So does one that has missed that much more.
A replica that may have the last whole history keeps it: it omits nothing if its source has a gap, and after an I/O error it copies everything, from a peer without a gap.
If the log has moved on meanwhile, a further copy fetches the rest, as a repair. A replica catches up only if its link is faster than the writes of its cell.

A copy resumes after a restart of either node, if it has the same source: the receiver waits for
that node as long as the copy has taken, and at most a minute. The limit is 3 s if the cell has no majority without these two nodes, as with three voters.
A repair that receives under 512 KiB/s for 10 s during its first fifth starts again from another voter. Later, or once it has tried all, it measures the other voters.
It starts again from one whose whole copy would take under half as long as the rest, and no longer than the source has been slow. A move that is [cancelled](../docs/placement.md#how-a-replica-moves) starts again.

A manifest records the history that a copy has omitted as a *gap*, which flushes, splits and further copies pass on. A read whose files are missing then fails as
unavailable instead of expired, and the gateway tries another replica. The replica fills its gap while it runs:

1. It copies the checkpoint of a peer without a gap into `groups/GROUP-N-from-NODE`, and links the files that it already has. That resumes like any copy.
2. It applies the log through that checkpoint, and flushes.
3. One update of its manifest replaces its files through the head of the copy with links to those of the copy.

Heartbeat replies tell the leader which replicas have a gap, and it [keeps two without one](../docs/placement.md#older-history). If all have one, the voter with the most history
gives up its gap, and the others copy from it.
