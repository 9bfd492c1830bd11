# The list of lagging ranges overloaded the root

**Symptom.** On 54 one-core servers with 2,400 cells, one region was cut off for 20 s. Nearly every write of the other regions then had a cut
lag above 10 s, and the median was still 6.5 s after the region was back (I6).

**Cause.** Every answer about a cut listed all 400 lagging ranges, about 50 KB. Each root replica, already without spare CPU, answered 600
requests a second.

**Fix.** Above 32 lagging ranges, adjacent ones are merged. In the next run, which also had 240 instead of 600 requests a second and a quarter of the writes, the other
regions had a p99 of at most 523 ms during the partition, against 451 ms before any fault.

**Test.** `TestManyLaggingRangesAreMerged`.
