# One large revision blocked a feed for good

**Symptom.** After a transaction of 70 `keep_value` puts on values of 1 MiB, a watch through a node without a replica of the cell ended with
"the watch has made no progress", and so did every resumption.

**Cause.** A page of changes ended only between revisions. This page exceeded the 64 MiB of a peer message, the transport dropped it, and
the caller repeated the call after each timeout.

**Options.** Only the last was built.

| Option | Assessment |
| --- | --- |
| Limit the bytes that a transaction rewrites | Revisions that are already stored would still block feeds. |
| Send a page in several peer messages | Both nodes would hold the whole revision, once for each feed. |
| Split the cursor at the key where a page ends | Cursors never merge, and an ordered feed would hold every part before it delivers the first. |
| Continue the revision from a key | Memory stays bounded, and resume tokens could already express a position within a revision. |

**Fix.** A page ends after 8 MiB of one revision, and names the next key. The cursor delivers that part, and reads the rest with a query that
starts at the key. The bound is twice the size of a client batch, so that bulk loads stay in the shared poll. It also replaces the limit of 24 MiB on
the previous values of one revision. A peer call whose request or response is too large now fails at once, with its size.

**The cost of a part.** With the race detector on an oversubscribed machine, the watch of the test below once reached its timeout of 10 s. That
run was not reproduced, but it showed two kinds of waste: each part read all later parts of its delta, and was sorted and copied whenever it had doubled.
`BenchmarkLargeRevisionParts` took 483-581 ms on a busy machine, 298-381 ms with an early exit, and 166-193 ms with fewer sorts too, which
also halved its allocation. The clusters of `tests/` now run after the CPU-bound packages, and under the race detector one for every four cores.

**Tests.** `tests.TestFeedsPassRevisionAboveMessageLimit`, `history.TestPagesEndWithinLargeRevisions`,
`feed.TestTokenDescribesExactlyTheDeliveredChanges` and `peer.TestOversizedCallFailsWithItsSize`.
