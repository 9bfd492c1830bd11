# Requests for a partitioned region

## Problem

At the [full peak](congested-networks.md#the-full-peak), a partitioned region failed over 1% of its local requests. About 4% of its requests were for other regions,
which is 13,000 per second and server.

We expected those requests to hold admission slots or the client's window. They do not: admission ignores remote requests, and small operations never wait for the window.
They are multiplied instead. The first 7,800 fill the retry queue of the gateway, and each of those is tried again at least every 48 ms. All others are refused
at once, and the client repeats a refusal for unavailability with a backoff from 10 ms, outside its retry budget. A local request that needs a retry finds the queue full.

`TestRequestsForPartitionedRegionsAreNotAmplified` sends 12,000 remote gets per second through the Go client. Each made 11.8 attempts within its timeout of 4 s.

## Decision

About 250 such requests wait on each client loop, so a light load behaves as before, and continues at once after the partition. The others return with `retry_after_ms`,
which the released client already obeys for any error. Each get in the test now makes 3.0 attempts.

A second cause affects clients with the default settings, which the benchmark overrides. Within a timeout of 10 s, the waiting calls reach the limit of 65,536 outstanding ones, and the
client then refuses local calls too (`TestRequestsForPartitionedRegionsDoNotFillClient`). They may now take half of that limit.

Two alternatives were not built.

- **Failing them without a retry** is cheaper still, but a partition of one second would then fail requests that can succeed.
- **Holding them in the gateway without attempts** costs no processor time. But 58,000 waiting operations per server would exceed what its streams admit, and be counted as overload.

The cost is that a request may wait for up to 2 s after the partition has healed.

## Elections and relays in a partial partition

A link that works in one direction counts as down. A group elects a leader if one of its replicas reaches a majority, itself
included; with three replicas, one working link is enough. With five, a replica that reaches two others which do not reach each other
first fetches the entries that it lacks from them. A restarted replica counts once the answers of a majority have
[admitted it](../docs/fault-model.md#lost-and-old-disks). A voter relays its queries to those that it cannot reach, unless its directory is a copy. If no replica qualifies, the group
refuses requests until a link returns.

A node that cannot reach a leader sends its requests through another replica. If a firewall lets only one of two nodes open connections, that one opens
them all, each after a delay of 2 s. A node that answers pings while its other connections stall, as behind a wrong MTU, is
[demoted](../docs/flow-control.md#slow-nodes) after 4 to 9 s.
