# A slow connection was reset before its last frames arrived

**Found by.** Independent testing of the clients at 7bd288b.

**Symptom.** After a malformed frame, a client that read at 10 Mbit/s and sent pings got two of five results and no error frame.

**Cause.** The node closed the socket 1 s after its last write. The next ping made the kernel discard the send queue.

**Fix.** The connection stays open while its unacknowledged output shrinks, and for at least 1 s afterwards. It closes after 5 s without progress, or within 1 s of the end of a stop's grace period.

**Cost.** A client that does not read delays a graceful stop by up to 3 s.

**Limit.** Only on Linux does the send queue of the kernel count.

**Test.** `TestConnectionLingersWhileClientReceivesOutput`.
