# The bytes of a request

## Question

On separate machines, [the bytes that a server sends set the saturated rate](scores-and-hedging.md#the-loss-of-the-earlier-design). Which of them could the peer protocol avoid?

## Measurement

A temporary build counted the bytes of each message kind at its sender. It ran `make bench-region` with six nodes at 150,000 requests/s of `control-plane.json` in one region, for 906,000 requests. Of those, 13% were writes, and 9.4% were forwarded.
The counts exclude frames, TLS, TCP and the pages of scans for clients. The machine was busy, so an entry probably had more writes than on an idle one.

| Sent by servers | For 1,000 requests | Bytes each | Bytes for each request | Of which values |
| --- | --- | --- | --- | --- |
| Results of gets, to clients | 862 | 288 | 248 | 213 |
| Results of lists | 4.3 | 7,247 | 31 | 24 |
| Results of writes | 113 | 18 | 2 | |
| Log entries, to both followers | 72 | 957 | 69 | 47 |
| Forwarded writes | 86 | 286 | 25 | 16 |
| Replies to probes | 28 messages | 182 | 5.1 | |
| Forwarded gets and their replies | 8.4 | 336 | 2.8 | 2 |
| Headers of peer messages | 147 | 21 | 3.1 | |
| Headers of appends | 76 | 33 | 2.5 | |
| Pings, reports and calls | | | 2.4 | |
| Acknowledgements | 68 | 27 | 1.8 | |
| Replies to forwarded writes | 86 | 18 | 1.5 | |
| Probes | 28 messages | 55 | 1.5 | |
| Sync notices | 68 | 21 | 1.4 | |
| Log exchanges | | | Under 0.15 | |
| **Total** | | | **397** | **302** |

Clients send another 87 bytes. **Results for clients are 71% of what servers send, and values are 76%.**

## Options

The savings are estimates from that table. None was built.

| Change | Bytes | Share | Cost |
| --- | --- | --- | --- |
| An entry names a forwarded write, in place of carrying it back to the follower that has forwarded it | 22 | 5.5% | Each follower gets another encoding of an entry. It must rebuild the exact bytes from calls that belong to other loops, and may have ended. |
| Clients send writes to leaders | 26 | 6.5% | More connections and packets, which [cost more](direct-routes.md) at the peak. |
| A result gives the revisions of its row as differences | 10 | 2.5% | It changes the client protocol. |
| Entries encode deadlines, `after_revision` and keys relative to the previous write | 8 | 2% | A second format of entries, with a feature level. |
| Raft messages name replicas by generation, and omit zero fields | 3 | 0.8% | A second format of every Raft message, until 0.5 is no longer supported. |
| Replies to probes omit the fields that have not changed | 1.5 | 0.4% | |

**All headers, probes and replies of the peer protocol together are 17 bytes, or 4%.** The runs on separate machines differ by more than that, so no second format was added. The first row is the only one that keeps the packets and would be visible there.

Probes and sync notices are at most 8 of the 20-40 bytes that a request has gained there since release 0.5. We infer that the rest came from [forwarding around slow nodes](scores-and-hedging.md#variants-at-saturation) and from the log exchange, which this run did not have.
