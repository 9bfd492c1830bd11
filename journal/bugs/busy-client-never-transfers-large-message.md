# A busy client never transferred 1 MiB on a slow link

**Found by.** Independent testing of the clients at 7bd288b.

**Symptom.** At 10 Mbit/s, a get, list or put of 1 MiB failed after 30 s and about 165 connections.

**Cause.** Only a complete response ended the silence of a connection, and any small success reset the doubled ping timeout.

**Fix.** Each KiB of an incomplete response restarts the ping timeout. After a timeout with 64 KiB of requests in flight, no success resets the doubling for 15 s. Written bytes do not count as liveness, because buffers also accept them for a dead node.

**Cost.** A node that falls silent twice within 15 s, the first time during large writes, is left later the second time. A large upload still loses a few connections before its timeout suffices.

**Test.** `TestBusyClientTransfersLargeValueOnSlowLink`.
