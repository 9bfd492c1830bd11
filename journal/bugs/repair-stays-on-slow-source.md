# A repair stayed on a slow source

**Found by** independent testing of consensus at dcb06f4. A regression of 57bcfec at 50 KiB/s; at 100 KiB/s, a30d092 has it too.

**Symptom.** With only the link from the leader limited, a copy of 60 MiB needed over 20 minutes. The other voter could supply it in 2 s.

**Cause.** Only failures changed the source, and a slow link no longer failed.

**Fix.** A repair that receives under 512 KiB/s for 10 s starts again from a voter that it has not tried, or from one that was over 1.5 times as fast (`multiraft/slow_source.go`).

**Cost.** If the receiver is the bottleneck, each change discards what was copied. A repair therefore changes its source only during its first fifth, and stays on a link that slows down later.
Measuring other voters beside the running copy would lift that limit, and was not built.

**Failed attempt.** Taking the voters from the applied membership left a new replica with the leader as its only source.

**Tests.** `TestRepairSelectsFastestSource` and `TestFirstCopyLeavesSlowSource`. They use 128 KiB/s: at 50 KiB/s, the first batch delays the pings on a simulated link, and the source changes because it appears down.
