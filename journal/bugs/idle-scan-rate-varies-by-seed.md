# The test of idle scans failed by chance

**Found by** `TestScansOfIdleClusterKeepTheirRate`, which lost 10.02% of the rate against a bound of 10%.

**Symptom.** An unrelated change of the root altered the schedule of seed 1.

**Cause.** The throttle delayed nothing in the measured 3 s. Such a window varies from 143 to 163 MiB/s by seed.

**Fix.** The test requires that the throttle delays no page, and applies the same bound to 8 s. That mean is 153 MiB/s, and was 152 at 7bd288b.

**Cost.** A short loss of rate with another cause than the throttle weighs less.

**Tests.** The same test.
