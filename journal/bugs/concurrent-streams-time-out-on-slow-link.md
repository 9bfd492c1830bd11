# Concurrent streams timed out on a slow link

**Found by.** Independent testing of feeds at d19b0e8.

**Symptom.** A default `backup` of 8 cells at 5 Mbit/s failed after 11 s, while 6.7 MB had arrived. So did 15 of 16 scans and 32 of 32 feeds at 10 Mbit/s, and
two replaying watches at 2 Mbit/s.

**Cause.** Only a complete response restarted the timeout of a stream. HTTP/2 interleaves the streams, so N pages all complete after the transfer of N pages.
For watches, `backlogged` was set by the time of sending, and the socket takes several responses at once.

**Fix.** The client reads the HTTP/2 frame headers of its connections, and finds the stream of a call by a tag in its metadata. When a timeout expires, it sends a health
check on that connection, which passes the same queues. The stream fails only if it has received no byte by the time of the answer, or if the connection is silent.
A watch waits for at most three further responses of its stream. The input rate of the connection alone would not do: it would keep a stuck stream alive beside a busy one.
All cases above now complete, at the rate of the link.

**Cost.** A stuck stream fails later by one round trip, and by the queue of its connection. The client decodes its own request headers; that time was not measured.

**Tests.** `TestScansWaitBehindEachOtherOnSlowLink`, `TestWatchWaitsForUpdateOnSlowLink`. `TestStuckScanFailsOnBusyConnection` and `TestStuckWatchFailsOnBusyStream` check the limit.
