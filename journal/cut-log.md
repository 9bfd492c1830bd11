# Cut log, retention and pins

**Problem.** At 2,400 cells and 200 cuts/s, decoded positions take 19 KB per cut, or 14 GB per hour of retention.
Apply may not read a disk, yet expiry and pins must be decided in the log, and both need the positions of old cuts.

**Measured** (AMD EPYC, shared machine, three runs; every one of 2,400 cells advances in every cut):

| What | Result | Command |
| --- | --- | --- |
| Entry, absolute positions | 4,748 bytes | `go test -bench SealCut ./internal/root/state` |
| Stored per cut, keyframe included | 4,876 bytes (3.5 GB per hour) | the same |
| Generate, encode, apply and store one cut | 181-224 µs (under 5% of a core at 200 cuts/s) | the same |
| Decode a whole segment of 256 cuts | 4.5-5.3 ms | `go test -bench VisitSegment ./internal/model/cut` |

The rejected options below were compared by reasoning, not built.

**Storage.** One file per segment means either thousands of files per hour or look-ups that decode megabytes. Instead, each
checkpoint writes one file with all new segments, and the manifest holds one index entry per segment. Memory grows only by
that entry (under 100 bytes per 256 cuts). Because decoding a segment takes milliseconds, the newest 256 cuts are also held
decoded, and waits for a recent write never reach a worker. [cut-reports.md](cut-reports.md) has the rounding of positions, which
came later and shrinks entries and files to a tenth.

**Floor and pins.** Reading the cut log during apply would break determinism, and a floor at segment boundaries would differ
between replicas, whose checkpoints end segments at different cuts. So the entry carries the positions, and apply only checks
them against the floor. The floor is the newest cut whose retention has *elapsed*, which gives every "first cut with" look-up
inside the window a predecessor that proves its answer.

**At-most-once pin changes.** Deadlines in cluster time would make pins depend on the clock offset between regions. Instead a
change first reads the number of pin changes so far from the nearest replica. The root keeps the last 1,024 results, and
rejects a change if a result newer than that number has been dropped. The first phase also separates the errors: a failure in
it is a refusal, and any timeout after it is an unknown outcome, because a duplicate of a refused attempt may be accepted.

**Report loss.** Acknowledgements would double the message count. A changed position is sent in three consecutive messages,
and all positions every 20 intervals. A busy cell changes in every interval, so the repetition costs it nothing.
