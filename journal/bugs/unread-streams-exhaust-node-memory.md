# Unread streams exhausted the memory of a node

**Found by** the audit of documented limits, and measured on real processes at 7437957.

**Symptom.** 600 unread scans of one connection took 3.3 GiB, and 1,000 unread watch streams 1.6 GiB.

**Cause.** Each stream holds a response in the queue of gRPC, the next one, and its prefetched pages. Nothing bounded their sum.

**Fix.** The responses of the streams that return rows have accounts like that of unary calls: one for scans, and [one for feeds and watches](slow-scans-fail-other-scans-and-watch-of-their-client.md). A stream that would add one above the share of its connection ends as `UNAVAILABLE`, and
so releases its pages. With 3,000 unread scans, 3,000 histories or 4,000 watch streams, the node stayed below 1 GiB.

**Idle streams** had a limit only per connection, and 16,000 took 280 MiB. A node now accepts 65,536, and a caller half of what the others leave.

**Cost.** A connection can hold about 60 unread scans. The Go client resumes the others; 200 concurrent scans of 10 MiB all completed.

**Tests.** `TestUnreadScansAreBounded`, `TestEstablishedStreamsAreBounded`.
