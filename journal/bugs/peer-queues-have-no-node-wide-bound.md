# Peer queues had no node-wide bound

**Found by.** The audit of documented limits.

**Symptom.** Each lane to each peer could hold 32 MiB. In a test, 20 peers that did not read took 620 MiB. It was not measured on real processes.

**Cause.** Only single lanes had a limit.

**Fix.** While all queues together hold 512 MiB, a lane accepts about 1 MiB, or one message. Further messages are dropped, like those of a full lane.

**Cost.** In that state, bursts to healthy peers are dropped above 1 MiB too.

**Test.** `TestQueuesOfAllPeersAreBounded`.
