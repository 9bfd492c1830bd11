# A leader that accepted no connections served nothing

**Found by** independent testing of network faults at 7bd288b.

**Symptom.** A node that restarted behind a firewall regained its leaderships, and all requests through its peers failed.

**Cause.** The first user of a channel dials it. The node dialed the channels for pings and replication, but had no clients, so it never dialed those
for forwarded requests.

**Fix.** A node reports a failed dial on the liveness channel, and the peer dials that channel itself. If dials keep failing, the rules for [a stalled
channel](leader-behind-mtu-black-hole-blocks-its-cells.md) apply.

**Failed attempt.** Counting the first failed dial diverted requests from the channel that had just been repaired to a relay, whose own dial took
another 2 s to fail.

**Cost.** The first requests on each channel wait for the dial timeout of 2 s.

**Test.** `TestLeaderThatAcceptsNoConnectionsDialsItsPeers`.
