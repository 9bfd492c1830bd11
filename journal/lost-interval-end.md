# The end of a lost interval

## Problem

No revision of a lost epoch may get a second meaning, so the interval must end above all of them. It ended at the time of the root plus the lead that the root had seen.
A region that moved ahead while it was cut off issued revisions above that end. In the simulation, a lead of 20 s that the third voter had in its log left the end 13 s too early.

## What bounds the revisions now

| How the lost nodes got ahead of the survivors | Bound |
| --- | --- |
| Before the root lost contact | The lead that the root has recorded, as before. |
| Later, while a survivor still received the log | That replica continues its last revisions on its monotonic clock. After a restart, the log [continues to the wall time](bugs/lost-interval-omits-step-below-downtime-of-source.md) of its node, if that shows a plausible downtime. |
| By small steps after the last contact | The budget of those steps: 1 s, which the delay between the surveys covers, and 1/2000 of the silence. |
| The survivors are behind, as after a suspend | Their wall clocks show it, and the command refuses until an operator has corrected or accepted them. In the simulation it otherwise recovered with an end a minute too early. |
| By a large step to a wrong time after the last contact | None. |

The third row costs 43 s without writes for each day of silence, also with correct clocks.

## The wrong answers

Let R be a revision that the lost epoch gave to a put, above `lost_through`. `TestKnownBugLostRevisionAboveIntervalGetsSecondMeaning` shows the first three rows; the last follows from the first.

| Request | Answer | Promised answer |
| --- | --- | --- |
| A write or a lock after the recovery | A revision or token below R | One above R |
| A read as of R, once that time has come | The state without the put, and with writes of the new epoch | `EXPIRED` |
| `cut wait KEY R` | A cut that lacks the put | `EXPIRED` |
| A watch from R | It omits the new writes up to R | `EXPIRED` |

It takes two faults outside the fault model: wall clocks that are ahead on a majority that starts in isolation, and the loss of that majority before a running survivor has seen its time.

## Why the last row has no bound

An end "by epoch and log position" is exact inside the cell: everything after the commit index of the source is lost. But clients hold a revision as one number, which is also a time, and
a read as of that number names no epoch.

Take two voters that restart while they reach no other node, with wall clocks that show a downtime of D. They cannot tell a real downtime from clocks that are ahead by D, so they issue the same revisions
in both cases. The survivors are in the same state for every D. One of three properties must therefore go.

| Give up | Consequence | Decision |
| --- | --- | --- |
| Serving after such a start | A region could not restart without the root or another region (I8). Mirrored cells already wait for another region. | Rejected |
| Revisions near the real time: continue from the last recorded time | With correct clocks and tolerated faults, a snapshot as of the end of a month would contain later writes. A cluster of one region has no other region to learn the time from. | Rejected |
| A bounded interval in that case | It needs wall clocks that are wrong on most nodes of a region, a start in isolation, and then the loss of those nodes. | Kept |

Fencing tokens give the shortest form of the proof. An external resource compares them as numbers, so the first token of the new epoch must exceed every token of the lost one.
The new token is the same for every D. The lost tokens must therefore have a bound that is independent of D, or not exist. They are revisions, so the first choice is the second row, and the second choice is the first.

The proof needs only these four premises, so it covers every protocol and every format of the log.

1. A majority that starts in isolation acknowledges writes (I8).
2. With correct clocks, the revision of a write is near its real time. A snapshot as of a time depends on that.
3. With correct clocks, a recovered cell accepts a write soon. By premise 2, its revision N is near the real time.
4. Clients compare and present revisions as plain numbers: in tokens, `--as-of`, `cut wait` and watches.

Let D exceed the time from the isolated start to that write. With a real downtime of D, premises 1 and 2 force a revision R near the wall clocks. With no downtime and clocks that are ahead by D, the
majority has the same inputs, and so gives the same R. The survivors have the inputs of a run with correct clocks, and so give the same N. Then R > N, and by premise 4 a request with R
equals a valid request for the time R.

The second row was also built, for one run of the simulation: a region that no other answered started at its last recorded time. After a power loss of 60 s with correct clocks, a put got a revision 62 s in the past,
below that of a write which another region had acknowledged before. A put with that write as its `after_revision`, which the Go client sends by itself, was refused for being too far ahead.
So a tolerated fault gave a wrong snapshot as of a time, and a cell with a majority refused writes in a partition. Catching up at a bounded rate r does not help: that state lasts D/r,
and every recovery must wait r times the silence of its cell.

Nor is one witness enough for either of the first two rows. `recover --root` can continue from any single root replica, so a step is covered only if all of them have stored it. After a power loss that one of those
machines does not survive, the whole cluster would wait for an operator.

These further options were rejected on paper.

- An epoch beside each revision drops premise 4. It would protect new clients in `cut wait` and watches, but no existing client, no read as of a time and no resource that compares tokens.
- An epoch in the high bits of a revision drops premise 2 for the recovered cell, and through `after_revision` for all others.
- A durable grant from the root, above which a cell issues no revision, bounds R. A partition that outlasts the grant then drops premise 1 or 2, and each recovery waits for the rest of the grant (premise 3).
- Revisions could advance only by measured time until a witness confirms the wall clocks, and the skipped times could be unreadable. That gives no wrong answer. But after a
  tolerated power loss with correct clocks, it loses every snapshot as of those times for good, such as the end of a month.
- An end 7 days later, the largest plausible downtime, blocks the writes of every recovered cell for 7 days. [60 s had already failed](bugs/recover-reports-interval-that-ends-before-lost-writes.md).
- Revisions of unconfirmed time could use one residue modulo K, which a recovered cell then refuses. That limits a cell to 1,000,000/K writes a second, fails one in K reads as of a time, and
  still leaves new fencing tokens below lost ones.
- A step could need the third voter or another region as a witness, since one of those becomes the source. Without a witness the two voters must again wait or keep the old time, now after a tolerated fault:
  a power loss that one machine does not survive, in a partition or in a cluster of one region.
- Snapshot reads could wait until another region has confirmed the time, which the promises permit. The revisions of writes still reach clients, as tokens and as arguments of `cut wait`.
- Nodes that return could extend the interval to their last revision. The new epoch may have used those revisions by then, and published cuts would stop being readable (I5). Destroyed nodes never return.
- A source that has restarted could add the whole silence of the cell to its last revision. With correct clocks, a region that was cut off for a day would then accept no write for a further day.

`TestKnownBugLostIntervalOmitsStepThatNoSurvivorHasSeen` shows the remaining case.

An independent review at 0dc83d52 confirmed the proof. It noted that premises 2 and 4 are choices of this design and not of the brief, and that an epoch beside each revision could protect `cut wait`, watches and tokens of new clients.

## Residues, with tokens that start with their epoch

The best remaining design drops premise 4 in two ways. Revisions of unconfirmed time use one residue modulo 8, which all other revisions skip and a recovered cell refuses. External resources get a new
token that starts with the number of recoveries. It was worked out against the code, and not built, because it cannot be complete and adds errors to runs with correct clocks.

| Request | Result with that design |
| --- | --- |
| A resource that compares `Token.Revision`, as the manual of 0.4 tells it to | Still wrong, by the proof above. Only programs that change to the new token gain. |
| A read as of a plain time that the lost epoch has answered | Still wrong, unless an unconfirmed region serves no snapshots. Any root replica can become a source, so one dead machine after a power loss would stop backups until it is replaced. |
| A read as of the present microsecond, after any recovery | One in 8 is `EXPIRED`, without end: the lost nodes can have restarted any number of times. The manual promises that times outside the interval read as before. |
| A scan as of an acknowledged revision of another cell that was unconfirmed, as after each isolated restart | `EXPIRED` in every recovered cell, for the same reason. |

So it would turn a wrong answer that needs two faults outside the model into refusals after every recovery, and keep two of its forms.

## Positions that name their cluster and fork

A `Position{ClusterID, ForkID, Revision}` would drop premise 4 for `cut wait`, watches and reads as of a revision. It is not built; a [smaller rule in the Go client](client-lineages.md) covers the revisions that this client has received itself.

The cluster needs no new type. A Go client stays with one cluster, and a program that stores a revision can store `GetClusterID` with it and pass that as `Config.ClusterID`, which a restored cluster refuses.
A `Position` would be the same pair, and a bare number would remain a valid time.

For the fork, the calls of the Go client take and return plain numbers, so a protection by default has to keep the pairs itself:

1. Every response with a revision names the last fork in the directory of its node. That includes unary calls and feeds, or each ordinary recovery would make the client attribute new revisions to the old fork.
2. The client keeps its highest revision for each fork, and sends those pairs with each request that names a revision.
3. A node refuses a revision that is above the `LostAfter` of a later fork of the requested keys, and at most the highest one of an earlier fork.

A node with an outdated directory then causes some needless `EXPIRED`. Revisions that pass between processes, and fencing tokens, stay unprotected.
