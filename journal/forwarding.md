# Forwarding in large regions

## Problem

In a region of N nodes, a gateway forwards to N - 1 peers, and a node's Raft groups have up to eight. Each poller round, each reply
flush and each Raft flush wrote one frame per peer. With 24 four-core machines, a node handled about 95,000 TCP segments/s each way
for 23,000 requests/s. The server used 31% of the machine, and the network stack and its tunnels 39%.

## Choice

`internal/transport/pacer.go` defers the frames of a lane while more than two regional peers are busy, and writes them in rounds. The
interval is 250 µs per peer of the last round, and at most 6 ms. A lane thus writes about 4,000 frames/s in a region of up to 25 nodes.

- **It is in the transport, not in the gateway.** One mechanism merges requests with replies, and the messages of all Raft loops. The peer
  protocol and the deterministic code are unchanged. The simulation does not run it; there it would be one more message delay.
- **Regions of three, other regions and the bulk lane are never paced.** Neither is a frame of 256 KiB.
- **Pacing starts** once it would have saved eight frames in 4 ms, and **ends** with a round of at most two frames. A sequential client
  can start it but gains nothing, so pacing that ends in its first round is not tried again for 50 ms.
