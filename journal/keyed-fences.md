# One fencing mechanism

## Problem

14cca3b had three ways to connect a fence with its lock: a holder for the first lock of each lease, a table of acquisitions with verifications
that the lease cached, and the adoption of locks from earlier releases. They existed because a token could lack its key and its revision, so
the cluster had to infer which lock it meant. Three known bugs remained, and each came from that inference. One needed distinct revisions across
cells. Nodes also read the lease of a rejection from its message.

## Options

These were compared by reasoning. All require a token to name its key and its revision.

| Option | Result |
| --- | --- |
| Keep the table of acquisitions | Rejected: it verifies by revision, stores every conditional put, and needs pruning that invalidates unused tokens. |
| Verify a token from its row alone | Rejected: two overwrites can pass a key to another lease and back, and leave its create revision. Nothing would fence writes in flight. |
| Record the written keys in the cell of the lock | Rejected: the end of a lease and the recovery barrier rely on the ranges of the lease. |
| Verify in the cell of the lock on every write | Safe and simplest, but a third commit for each write, possibly in another region. Used only during an upgrade. |
| Cache verifications in the lease, as 14cca3b did | Rejected: a second check for each new token, a bounded list of hashes, and longer renewals. |
| Cache them in the memory of each node, until the lease is invalidated | Chosen. The lease stores one revision, and losing the cache is safe. |

The check of the lease comes before the verification, not after it. That order alone removes the second check, and the epoch that the two had to
share. The cell derives the start of a tenure from the create revision, and stores only the exceptions, so an unused token costs no state.
[The package comment](../internal/leasing/doc.go) has the steps and the argument.

A lease that deletes and recreates its own lock closes the fence first, as another lease would. Skipping that is safe between leases and saves
three commits, but two goroutines that share a lease would then have two valid tokens for one key. Each closing makes the checks of the whole
lease stale, which suggested starvation. 256 workers of one lease finished 20 such rounds each without an error, in about 10 s on a busy machine.

## The upgrade

| Option | Result |
| --- | --- |
| Refuse locks until all nodes are upgraded | Rejected: an outage for every election. |
| Let a migrated cell reinterpret the earlier commands | Rejected: each mixture of cells and nodes needs its own argument. |
| Migrate at the first keyed command, and reject the earlier ones afterwards | Chosen. The rejection also tells a node with an old directory of the level. |

That command first converted all recorded locks. With 1,000,000 locks, the one apply took 20 s of CPU time on an overloaded machine, on all replicas at once,
which is long enough to end the sessions that hold them. A cell now converts a lock when a step first uses it, and 16 others with each keyed command.
The first command took 0.7 ms with 300,000 locks.

The earlier apply rules must stay, because released logs replay with them. `TestLeaseCommandsOfRelease03ReplayUnchanged` pins a digest of 40,000 random
commands, which was computed before the change. Only the code of nodes that proposed them could go.

A leader of 14cca3b names the former holder only in its message. At first an upgraded node did not parse that, so each takeover from a live lease
failed until the leader was upgraded. `RestoreRejectionFields` now reads it, only from errors without a reason.

The first draft invalidated a token as soon as its key was deleted. The result then depended on the cache of the node, and the fixture of 14cca3b has
such a token as valid. An open fence now verifies its token until it is closed.

## Cost

Medians of one client on three nodes that share three cores, in three alternating runs. The machine had a load average above 60, so these runs are noisy.
By design, the first write has three commits instead of two, and the other calls have no more than before.

| Call, ms | 14cca3b | Keyed fences |
| --- | --- | --- |
| `AcquireLock` | 2.7, 3.2, 3.4 | 3.0, 4.1, 2.6 |
| First fenced write | 1.6, 1.8, 2.3 | 2.3, 2.7, 2.3 |
| Later fenced writes | 1.4, 1.8, 1.9 | 1.7, 3.2, 1.6 |
| Takeover of a used lock | 5.0, 5.5, 7.0 | 4.8, 6.1, 4.7 |

A lease that reacquires a lock in another region pays for the closing: 302 ms instead of 77 ms, at a round trip of about 75 ms. 16 workers of one lease had no error.

## A recovery of the cell of a write

A recovered cell delayed only acquisitions until its barrier. It can also have lost step 6, so a delayed write of a former holder was applied after the next
holder had the lock in another cell (`TestDelayedWriteIsFencedAfterItsCellIsRecovered`). Until the barrier, it now refuses every check from before the recovery.

## Tests

The random simulation had one lock per lease, and no overwrite. It now has clients that contend for four locks, of which two run the real steps with
pauses between them.

| Deliberate fault | First seed with a violation of `fencing` |
| --- | --- |
| `take_lock_with_open_fence` | 1 |
| `keep_verification_after_invalidation` | 1 |
| `accept_token_of_earlier_tenure` | 2 |
| `close_fence_without_announcement` | 2 |
