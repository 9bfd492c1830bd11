# After a long downtime, or a boot with reset clocks, the only region wrote at its recorded time

**Found by.** A review of the manual at a6f3282a. The case of reset clocks showed in the test of the first fix.

**Symptom.** After 8 days of downtime, a put got a revision 8 days in the past, so a snapshot of a time within the downtime held it. After a boot with all wall clocks reset,
cluster time stayed behind by the downtime for good, although the clocks were corrected.

**Cause.** With implausible wall clocks a region starts at its recorded time. A cluster of one region has no other region to correct it, and served as usual.

**Fix.** The clock remembers that its start found no plausible wall time. While most wall clocks are over 7 days ahead, the gateway refuses writes, and names `--accept-time`. Reads, backups and
`status` work, and no snapshot is wrong whichever time is right. Once most wall clocks are plausible, the clock takes the step that the start would have taken. `cutline dev` accepts the clock of its machine.

**Failed attempts.** A refusal by the leader reached the caller as "this replica is not the leader", the error of the gateway's last attempt. Ending the refusal without the step left the time
behind by the real downtime. Following the wall clocks would bring back [a permanent step](clock-step-was-permanent.md).

**Limit.** Writes go on while the wall clocks are behind the recorded time, because `--accept-time` cannot step back and nothing else would end that outage.

**Cost.** Such a cluster needs an operator before it accepts writes. Each write loads one more atomic value.

**Tests.** `long_downtime_test.go` in the simulation.
