# One slow link failed the writes of a node

Found by independent testing of recorded requests at a6f3282a. With a delay of 5 s from the leader, each put through that node ended as unknown. A link that dropped all messages failed none.

**Cause.** Late pongs kept the leader live, and only a backlog of other calls selected a relay.

**Fix.** A link whose round trip exceeds 750 ms does not count as working, so another voter relays the write.

**Cost.** A leader that is slow for all nodes gets its writes through one more hop.

**Test.** `TestWritesAreRelayedAroundSlowLinkToLeader`. A list still tries the local replica first in each cell, and took 28 s for 27 cells at a delay of 1.2 s.
