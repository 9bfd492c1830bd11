# Paused change feeds ended the watch of their client

**Found by.** Independent testing of feeds at d19b0e8.

**Symptom.** While the consumers of 200 feeds paused for 30 s, a healthy watch of the same client ended as refused.

**Cause.** Feeds and watches had one share for each connection, and the client cancelled only unread scans.

**Fix.** The watches of a connection have their own share of the same limit. A refused feed cancels the unread feeds of its client, as
[a scan does](nested-scans-deadlock-on-connection-share.md). The same run ends no stream, and the longest delay of the watch is 29 ms.

**Cost.** Once the limit of the node is used up, a connection may hold the minimum share of 1 MiB twice.

**Tests.** `TestUnreadFeedsRefuseNoWatchOfTheirConnection`, `TestRefusedFeedReclaimsShareOfPausedFeed`.
