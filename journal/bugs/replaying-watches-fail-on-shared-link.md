# Watches that replayed over one slow link timed out

**Found by.** Independent testing of watches at 7437957.

**Symptom.** Of 16 watches that were 2 MB behind on a link of 10 Mbit/s, 9 ended with "the watch has made no progress".

**Cause.** Each watch gets a whole response in turn. A round took 6.7 s, and the Go client cancels a watch after 4 s without progress.

**Fix.** Up to twice a second, a full response states that further watches wait. The client counts that as progress for the watches of
the stream. None of the 16 then failed.

**Cost.** While a stream is backlogged, the client does not time out a watch of an unreachable cell. The node still ends that watch after 5 s, and
the client resumes it elsewhere. At first, each report restarted the timeout of the whole watch, so that it never failed. For a watch that has a lagging range
or has stalled, a report now extends only the attempt (`TestStuckWatchFailsOnBackloggedStream`).

**Test.** `TestSlowStreamReportsWatchesThatWaitForTheirTurn`.
