# Splits

A split must not pause writes for more than 20 ms, needs no root, and must survive a crash at any step. [The manual](../docs/splits.md) describes the result.
Times are from the 32-vCPU machine, whose three nodes share one disk.

## Dividing the live table

`BenchmarkSplitSteps` splits a million records of 200 bytes (one run):

| Work | In total | Median step |
| --- | --- | --- |
| Copying the child's half | 902 ms | 0.48 ms |
| Deleting it from the parent | 337 ms | 0.09 ms for 128 records |
| Finding the middle key, from the inner nodes of the ordered index | 0.19 ms | |

Dividing within the apply of the split would therefore stop every cell of the loop for over a second. The other options were weighed, not built:

- **Sharing one table** until a background task has separated it needs both cells on one event loop, which defeats a split by load.
- **Loading the child from the history** on a worker leaves it unavailable for about as long as a restart of the cell.
- **Preparing only on the leader** suffices for writes, because a follower without a table still stores entries. But both followers would then apply
  seconds of backlog at the same moment, and could not lead meanwhile.

So an announcement entry starts the copy on all replicas, and later writes go to both tables. That costs one nil check per applied version. Retry results
are copied in the same steps, since a cell that takes 200,000 writes/s holds two million of them. With the copy done, the apply of the split took 0.16 to 0.55 ms.

| Change | Effect (one run each) |
| --- | --- |
| Steps of 512 KiB instead of 256 KiB | A 365 MiB cell: 4.9 s on a busy machine before, 2.2 s on a quiet one after; the default timeout is 10 s |
| Up to six steps at once when the loop runs them late | The first two splits of a saturated cell were 25 s apart on a busy machine with two cores per node; on a quiet one with four, 10 cells existed after 55 s |

Neither pair of runs had equal conditions, so the gain of each change alone is not known. While a saturated cell copies, its throughput falls by a
quarter to a half for 2 to 6 s.

## Starting the child

An election costs two round trips and an fsync, and a first checkpoint tens of milliseconds. The child waits for neither.

- The replica that applies the split as the leader of the entry's term leads term 1. A restart always ends that leadership, so this happens once. A first idea,
  naming the leader in the entry, is unsafe: a leader sends entries before its own WAL is durable, so after a crash and a replay it could write other entries in the same term.
- The child's store is a *branch*: it reads the parent's files in place, and hard-links them with its first checkpoint. The unflushed segments are shared by reference.
- The parent's files keep the whole former range until its own checkpoint has passed the split. Otherwise a merge, a crash and a replay would leave it without the child's keys.

**The copy that nearly lost data.** A follower that skips the split through a checkpoint copy gives up the child's keys. If two followers do so before they have the
child, its only copy is on the leader, and one lost disk loses acknowledged writes. A replica therefore installs a parent only after it has saved the children that the checkpoint lists.

**A refusal that settled too much.** "Not owned" carried a revision, which tells a gateway that the cell has settled all earlier attempts. After a split, an earlier attempt
may have run in the child. The error now has no revision.

## The pause that remains

A write that follows the split in the parent's log is refused there, and retried within 4 ms. Splits without other events had a slowest put of 3.5 to 12 ms.

Some windows had puts of 20 to 48 ms, and the first guess was that the copy waited for new memory pages. A run that logged slow steps and slow WAL batches showed otherwise:
every put above 13 ms coincided with a WAL batch of 12 to 27 ms on all three nodes at once, and no step took more than 7.6 ms. Such stalls also occur in seconds without a split.
Whether the child's first flush makes them more frequent was not isolated.

| Runs | Slowest put during a split, ms | In the second before one, ms |
| --- | --- | --- |
| 1.2M keys, 20,000 requests/s, after `sync` (dc30418) | 21.6, 17.2, 21.6 | 18.5, 8.6, 6.1 |
| 1.5M keys, the same rate, no `sync` (3e7d44c) | 21.9, 34.1, 48.0 | 23.8, 27.5, 15.0 |
| 96 cells, 1M keys, 920,000 requests/s (3e7d44c) | 27.9, 52.1, 43.9 | 24.3, 80.8, 30.8 |
| 1.2M keys, 20,000 requests/s (73d29e3) | 47.5, 33.6, 49.9 | 7.5, 14.7, 21.4 |
| The first split of those runs, on tmpfs | 9.6, 7.0, 5.7 | 5.7, 4.6, 4.6 |

The last two rows isolate the disk. The slowest put was each time in the first split, which follows the load; without a disk, that split takes under 10 ms.
It is slower than at dc30418, probably because loads now postpone their bases. That was not traced.

## When to split by load

More cells cost CPU: from one cell, the splits ended at 10 to 15 cells, and those served 106% and 123% of what 96 prepared cells did. One cell alone served 2.1 to 2.4M
requests/s, nearly as much as the 96, because any replica answers reads off the event loops. Splits by load therefore matter mostly for writes and for regions with more nodes.
An absolute threshold low enough for a small cluster would split the 96 cells under overload, so a cell must also have a large share of its node's work. At saturation none of the 96 split.

A median alone splits a sequence of ascending keys forever, behind the writes. Requiring that a key from one window still divides the next three rejects that, and also bursts and
moving hot spots, without a special case for each.

One run of the three had 7 failed requests in 222M; their cause was not recorded, and they did not recur.

## Child IDs

IDs are random, of 53 bits. A node ID with a counter would be unique only as long as no disk is rolled back, and a path of bits from the first cell runs out with sequential keys.

## Directory updates

At 1,000 nodes and 2,400 cells the directory has 730,850 bytes, and the update for one split 540. Each root replica notes the version in which each node and cell last changed, by
comparing versions on a worker, so other changes need no bookkeeping. A field can change and change back between two compared versions, so only those are valid bases; any other gets the whole directory.

Two other costs grew with the rate of change. A node pushed its whole directory to any peer that was behind for 3 s, which under continuous change is every peer; it now compares with the
version that it had 3 s ago. And it rewrote its file twice a second; for changes of cells alone it now waits 5 ms per cell.

## What 10,000 seeds found

Seeds 1 to 10,000 ran at a39dc16, 336 of them with the fixes below applied. The passing ones of the others, with 80 further seeds, had 54,836 splits and 105M operations.
Seven seeds failed, none with a wrong answer, and pass at that commit with the fixes. Three were [one bug](bugs/removed-replica-copied-its-removal.md). In three, no change feed had happened to succeed, so
the history was inconclusive; a run now continues until each kind has. In one, a balancer moved a cell during a correlated fault, whose partition then left no majority for the put that the fault waited for.

Two deliberate faults first went unnoticed. A report that covers the keys of a child too only makes readers wait, so an invariant now compares each cut with the children's revisions. A parent that
checkpoints before its child is masked by the rule for copies, so an invariant now checks the checkpoint's index.

## The steps of a split, and their failures

1. **Announcement.** The leader proposes an entry with the split key. Every replica then copies the child's rows and the retry results
   into a second table, in steps of about 0.5 ms between other work, and applies new writes to both tables.
2. **Split.** Once the leader's copy has caught up, it proposes the split, with a random child ID below 2^53. Applying it narrows the
   parent and starts the child, without I/O. The parent's leader leads the child's first term without an election.
3. **Saving.** The child reads the parent's history files where they are. Its first checkpoint links them into its own directory. Each cell
   omits the other's keys from the files that it writes later, and rewrites an inherited file that outlasts the shortest window if
   a quarter of it belongs to other cells. The parent deletes the child's rows from memory in short steps.
4. **Recording.** The parent's leader sends the split to the root until that commits it. It counts as a report of the whole former range.
   After 1 s the other replicas send it too, as they do with a change of membership. One change carries up to 64 splits of a cell and its descendants.

| Case | What happens |
| --- | --- |
| A crash before the child is saved | The parent writes no checkpoint until then, so it replays the split. The child's term, vote and log are in the WAL, and a replay only supplies its rows. |
| A replica that has not finished its copy | It stores the child's log and votes, and serves once the copy is done. |
| A replica that gets a checkpoint from after the split | It copies the child first, and only then replaces the parent. |
| A node that never applies the split | Messages from the child's other replicas create its replica. A replica that was removed is never created again. |
| A restored disk | A child that the disk may have held is [admitted](../docs/fault-model.md#lost-and-old-disks) like any other replica of it. |

**Routes.** A node adds the splits of its own replicas to its routes at once, and serves a forwarded request by its own routes. After a failed
attempt it asks the cell's nodes, and other nodes of that region, for the owner of the key. It keeps such routes on disk until the directory has them.

**The directory.** Each node [receives](../docs/cuts.md#from-the-root-to-every-node) only the nodes and cells that have changed since its version.

## The exact triggers of an automatic split

- The share is 1/8 on a node with up to three cores, and otherwise a quarter of one event loop's: 1/12 with four cores. Smaller cells
  already spread evenly, and each further cell costs CPU.
- A key is chosen from one window of samples, and must leave at least a fifth of the load on each side in each of the next three. A burst, one
  hot key, a moving hot spot and a single sequence of ascending keys therefore cause no split by load. Neither do expiries, deletes or reads that
  follow it at a distance. A sequence splits by size.
- A split key moves to the edge of its key group. A group never splits, whatever its size or load.
- A node leads at most two automatic splits at once, and none while it is over its memory or disk budget. Until a split ends, the
  rows of the child take twice their memory.

Each node logs `starting a split`, with the size and the rates, and `split a cell`.
