# Schedules exceed the limit of pins after a long downtime (open)

**Found by** independent testing of schedules.

**Symptom.** 64 hourly schedules with a TTL of a day hold over 8,192 pins after a downtime of six days, until the TTL has passed.

**Cause.** Each period in a time gap is pinned, and no TTL runs in the gap. The number of pins therefore grows with its length.

**Fix.** None keeps all promises, because the root cannot tell whether cells wrote during the gap. These were compared by reasoning:

| Option | Result |
| --- | --- |
| Skip periods, or remove pins after their `expires_at` | A promised snapshot is lost, and after a step of the clocks a recent one. |
| Plan a pin only when there is room | No floor passes an unplanned period, so no key is collected for up to a whole TTL, and disks fill. |

**Cost.** The extra pins take memory in the root, and time for each change of pins. Nothing is lost.

**Tests.** `tests/knownbugs/testdata/schedules-exceed-pin-limit-after-downtime`.
