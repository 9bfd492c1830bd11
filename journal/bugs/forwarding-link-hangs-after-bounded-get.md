# A forwarding link hung after an unsent bounded get

**Found by.** Seed 502996 of `TestRandomFaults` at 481bd20e, then reproduced on real nodes.

**Symptom.** One client loop of a node neither sent nor answered its requests to one peer, also a healthy one, until the node restarted.

**Cause.** `sendRequests` ranged over the links with unsent messages, and then truncated that list. After a failed send, a bounded get falls back inline and
appends its next link, which was dropped while it kept its unsent count.

**Fix.** The loop reads the length of the list at each step.

**Cost.** None.

**Test.** `TestUnsentBoundedGetBlocksNoLink`, `TestLinkForwardsAgainAfterUnsentBoundedGet`.
