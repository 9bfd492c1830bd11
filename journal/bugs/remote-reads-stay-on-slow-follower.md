# Reads from other regions stayed on a node with a slow network

**Found by.** Independent testing of the promises at 7437957.

**Symptom.** With 6 s of delay on one follower, `history` failed through a third of the nodes of other regions: `the replica is late in confirming the read`, or no response.

**Cause.** The pages stayed on the slow voter, as with a [stalled read](stalled-peer-read-never-moves-to-another-replica.md). The get before them stayed on its paired node, which late pongs kept responsive.
The round trip to that node is subtracted from the timeout of a forwarded call, so the node made one attempt and returned its error after the deadline.

**Fix.** A node whose round trip exceeds 750 ms is the last choice as a paired node, a relay, a voter without a known leader, or a source of history. The first read of changes also skips a demoted voter.

**Cost.** One more look-up of a round trip for each forwarded call; not measured.

**Test.** `TestRemoteGetsAvoidNodeWithSlowNetwork`.
