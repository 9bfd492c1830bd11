# A partition during a move between regions leaves the cell unavailable

**Found by** the audit of the project's history at 7bd288b. Open; no protocol removes the window.

**Symptom.** If the two regions are separated during joint consensus, neither side serves the cell until they reconnect. Nothing is lost.

**Why.** Before the move, region A can serve alone and B cannot. After it, the reverse holds. Order the messages between them, and cut the link after each in turn. The delivery of one
message changes the state of only its receiver, so one delivery cannot both take the ability from A and give it to B. At some point both can serve alone, or neither.
The first loses writes, so every safe move has the second.

Moving one voter at a time does not escape this. The step from two voters in A to two in B passes through an even number of voters, or needs an entry that only one side knows
to be committed. It would also keep the cell's quorum across regions for the length of a copy. Joint consensus starts only once all copies have caught up, so the window is a few round trips.

The argument assumes that the two regions have only each other. A third region could decide for the one that it reaches, but the other would still be unable to serve, and a partition that
isolates both has the same window. The new region now continues alone once one of its voters has the last step in its log (see `leader-loss-after-replacement.md`), instead of once it knows that step
to be committed. The barrier before that step adds one commit, so the length of the window is about the same.

The old region could cancel joint consensus alone until it has voted for a new voter, as the coordinator of a merge does before its commit. That would shorten the window and not remove it. It gives joint
consensus a second successor, which the early exit in `joint_exit.go` rules out, so it was not attempted.

**Test.** `TestKnownBugPartitionDuringMoveBetweenRegionsLeavesCellUnavailable`.
