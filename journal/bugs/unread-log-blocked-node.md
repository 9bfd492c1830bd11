# An unread log blocked the node

**Symptom.** With a full pipe as its standard error, a node stopped at its next log line. With a closed one, SIGPIPE ended it.

**Cause.** The log handler wrote on the calling goroutine, under a mutex that all event loops share.

**Fix.** `logqueue` holds up to 1 MiB for a writing goroutine, drops and counts the rest, and logs the count when the reader has caught up.
SIGPIPE is caught. The final error message, gRPC's logger and the standard error of `cutline dev` use the same queue. An exit waits up to 2 s
for it; without that bound, a failed node would never be restarted.

`O_NONBLOCK` was rejected without a trial: it would also change the pipe for other processes that share it, can write part of a line,
and has no effect on a file whose disk stalls.

**A crash did not exit.** The Go runtime writes the trace of a panic itself, so on a full pipe the process stopped without exiting (found by an audit at
7bd288b). On Linux, a server now makes a pipe or a socket on descriptor 2 non-blocking, and the queue waits in the poller. A pipe is reopened first, so that other writers keep their flags.
The cost: a trace is truncated where it exceeds the free buffer, and other writers of a socket see the flag.

**What remains.** SIGKILL or a panic loses the lines that are still queued.

**Tests.** `tests.TestNodeServesAndExitsWithUnreadLog`, `tests.TestCrashedNodeExitsWithUnreadLog`, and those of `logqueue`.
