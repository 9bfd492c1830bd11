# A leader that received no large packets kept leading

**Found by** independent testing of network faults at 7bd288b.

**Symptom.** Every put of 2,000 bytes through the other two nodes timed out, while `status` showed a healthy cell.

**Cause.** Only the liveness channel reported failures, and pings and heartbeats are small. The stalled client channel was redialed every 4 s.

**Fix.** The transport reports stalls and repeated dial failures of every channel, and the node tells its peer (`peer/channel_failures.go`). A failure
counts only if the peer answers a later ping, and was not down in the preceding 5 s. Requests then take a relay. A node that has failures with two
regional peers is demoted like a slow one, with the same backoff and a warning. The relay supplies the second report if only one node has clients.

**Rejected.** Marking the peer as down. With another node lost, that would take the quorum from a cell that still serves small writes. A demotion is
only a preference.

**Cost.** Detection takes one stall timeout of 4 s, or two if the relay has to meet the fault first. Such a demotion is exempt from the limit of a
third of the region, because a slow follower would otherwise keep the faulty leader in its role. The peer protocol has two new kinds of message, which
earlier versions ignore.

**Tests.** `TestLeaderBehindMTUBlackHoleIsDemoted` and `TestSlowFollowerDoesNotPreventDemotionForFailedChannels`;
`TestRestartsAndPartitionsDemoteNoNode` and
`TestChannelFailureCountsOnlyWithoutPeerLoss` guard against false demotions.
