# Peers dropped the requests of a node on an older copy

- **Found by:** `TestRandomFaults`, in 1 of 140 seeds, once it required every cell to serve through every node.
- **Symptom:** A node restarted, and then returned on a copy from before that restart. It was healthy, but writes through it to the cells that one peer led
  timed out for good. So did those of the remote nodes that were paired with it.
- **Cause:** A gateway dropped forwarded requests whose start ID was below the highest that it had seen. A copy counts its starts from where it was taken, so
  its next ID can be lower.
- **Fix:** A gateway keeps the last four starts of each peer's loop, and drops a start only if a higher one has appeared after it.
- **Cost:** A few small records for each restarted peer.
- **Test:** `TestForwardedWritesAreAcceptedOnceAndInOrder`.
