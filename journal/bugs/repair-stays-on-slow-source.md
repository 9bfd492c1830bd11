# A repair stayed on a slow source

**Found by** independent testing of consensus at dcb06f4. A regression of 57bcfec at 50 KiB/s; at 100 KiB/s, a30d092 has it too.

**Symptom.** With only the link from the leader limited, a copy of 60 MiB needed over 20 minutes. The other voter could supply it in 2 s.

**Cause.** Only failures changed the source, and a slow link no longer failed.

**Fix.** A repair that receives under 512 KiB/s for 10 s starts again from a voter that it has not tried, or from one that was over 1.5 times as fast (`multiraft/slow_source.go`).

A change discards what was copied, so it needs evidence after the first fifth, and once every voter was tried. Independent testing at c5dc526 showed the second case:
a repair never returned to a fast voter that had restarted. That case now takes 53 s on real processes. The receiver then reads and discards up to 4 MiB from each other voter (`transfer/probe.go`), after 1, 2, 4 and so on slow windows.
It changes once a whole new copy, with the time of its own disk, would take under half as long as the rest, and no longer than the source has been slow. Each such change doubles the required time, so they end.
On real processes, the link from the leader fell from 4 MiB/s to 200 KiB/s in the middle of 60 MiB. The copy took 53 s, and c5dc526 had not finished after 100 s.
With a fall to 50 KiB/s, one run took 83 s and another had not finished after 100 s. Repeated calls for the last large batch probably occupy such a link for a minute, and each failed attempt restarts the windows.

**Cost.** If the receiver is the bottleneck, a change in the first fifth discards that part in vain. A probe can share a slow link of the receiver with the copy for a few seconds.
After the replacement of a disk, the retired node at the same address can count as an untried voter, which costs one such change.

**Failed attempt.** Taking the voters from the applied membership left a new replica with the leader as its only source.

**Tests.** `TestLateRepairLeavesSourceOnlyForFasterOne`, `TestRepairReturnsToRestartedFastSource`, `TestRestartNeedsBottleneckAtSource`, `TestEachRestartDoublesRequiredSlowWindows`,
`TestRepairSelectsFastestSource` and `TestFirstCopyLeavesSlowSource`. The last two use 128 KiB/s: at 50 KiB/s, the first batch delays the pings on a simulated link, and the source changes because it appears down.
