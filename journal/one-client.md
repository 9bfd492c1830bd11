# The rate of one Go client

## Problem

On release 0.5, one client for each generator left requests unsent at 320,000 requests/s, while half of the cores were idle. That generator runs a client on one thread, so it could not show the limit of the client itself.

## Measurement

`make bench-operations` ran with further modes of 1,024 and 8,192 goroutines, which made blocking calls on one client. Three nodes had four cores each, and the values had 16 bytes. The versions alternated, three runs each. Figures are thousands of calls/s.

| Callers share one context | Gets: 64 callers | 1,024 | 8,192 | Puts: 8,192 |
| --- | --- | --- | --- | --- |
| Release 0.5 | 93-95 | 331-407 | 306-315 | 252-296 |
| a6a1f2d9, beside it | 89-93 | 318-349 | 268-306 | 284-286 |
| a6a1f2d9, beside the next row | 98-103 | 352-393 | 306-352 | 257-316 |
| Groups of wake-ups (8f20b22d) | 92-98 | 362-390 | 283-309 | 277-289 |

| Each caller has its own context | Gets: 64 callers | 1,024 | 8,192 | Puts: 8,192 |
| --- | --- | --- | --- | --- |
| **a6a1f2d9** | 87-98 | 416-457 | **514-585** | 336-382 |
| Groups of wake-ups | 73-89 | 410-460 | 580-662 | 347-365 |

## Options

**A wrong guess:** a profile gave the reader of the connection 1.7 µs for each result, of which 0.9 µs woke the caller. So the reader woke only one goroutine in 16, and that one woke the others. With a shared context, this gained nothing.

**The limit near 320,000 comes with a shared context.** Each call selects on the channel of its context, and a select locks all its channels. A service with a context for each request reaches 510,000-590,000 gets/s with the unchanged client.

The groups then add 3-26% for 8,192 callers, but cost 1-17% for 64, which is the common case. They were removed again.

A call could avoid the shared channel by waiting for its result alone, while a timer looks for cancellations. That would delay each cancellation, and was not built. A process that needs more can open a second client.
