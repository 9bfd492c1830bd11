# A redirect to a configured endpoint crashed the client

**Found by** loading keys on separate machines, where one node had more than its share of the requests.

**Cause.** One assignment read an endpoint from a slice and deleted it from that slice. The deletion ran first, so the client got the next endpoint, or nil.
The earlier runs had only redirected clients to new nodes.

**Fix and test.** Two statements; `client.TestRedirectReordersAndBoundsEndpoints`.
