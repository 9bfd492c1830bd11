# The start of a uniform overload moved leaders

**Found by** `TestFlowControlUnderOverload` at 256 KiB. In one of 30 seeds, seven transfers preceded a later p99 of 2.07 times the earlier one, against a bound of 2.

**Symptom.** About 300 ms into an overload of all nodes, a few leaders moved "because a link is too slow", and stayed away for a minute.

**Cause.** A backlog moves leaders after 150 ms. The signals that all nodes are slow take longer: a heartbeat reply is up to 250 ms old and waits in the same
queues, and the medians of the region take over a second.

**Fix.** A node moves no leader for a backlog during the first 2 s in which its queue of writes is at least half full (`flow.OverloadOnset`). That queue fills before the
first transfer in a uniform overload, and after it with a slow link. No leader moved in 120 seeds at 2, 4 and 10 times the capacity.
Twelve seeds of `TestLeadersLeaveNodeThatCannotReachMajorityAtTheirRate` have the same figures as before.

**Failed attempts.**

- A wait of 1 s whenever the link to the successor had late marks too. A node whose links were all slow then refused writes.
- Late marks in the heartbeat reply, and a wait for a reply newer than them. That still refused writes in 2 of 15 seeds with slow links. With large values, marks are
  late under a normal load too, so a third of the overloads still moved leaders.
- The first refusal as the start. At twice the capacity, it followed the first transfer in 2 of 12 seeds.
- One second from the first saturation after a gap of 2 s. A chance saturation before the overload used that second up in 7 of 90 seeds.

**Cost.** A node that is saturated and has a slow link keeps its leaders for up to 2 s longer. A node that admits no writes itself has no such signal, and behaves as before.

**Tests.** `TestUniformOverloadMovesNoLeader`, of which 3 of 6 seeds fail without the fix, and `TestOverloadOnsetEndsAlthoughSaturationContinues`.
`TestUniformOverloadOfNewClusterMovesNoLeader` has no warm-up, like the earlier expected failure. Without the fix, leaders move in 18 of its first 40 seeds, and with it in none of 220.
