# A voter campaigned against the successor of a slow transfer

**Found by** `TestFlowControlUnderOverload` at 256 KiB and ten times the load, in one of 30 seeds.

**Symptom.** The former leader deposed its successor 280 ms after that had won.

**Cause.** The first append of the successor waited on saturated links for longer than the 200 to 400 ms after which a voter campaigns.

**Fix.** A replica that has voted in the campaign of a transfer waits for the leader timeout, as the successor does, while the node of the successor is live.

**Cost.** If the votes of a transfer are lost, the group has no leader for 1.5 s instead of 0.4 s.

**Tests.** The scripts `election/late_successor` and `election/lost_successor`.
