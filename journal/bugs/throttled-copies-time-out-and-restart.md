# Throttled copies timed out and started again

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** Saturated nodes spent 700 MB of their allowance in 100 s, and finished none of 16 copies of 9 MB.

**Cause:** Batches of 4 MiB waited in the throttle of the source for longer than the timeout of a call. Each repetition was queued and
charged again, and the third timeout discarded the copy. A wait of 10 s on the receiver let the lease expire.

**Fix:** Batches adapt to the rate. The source queues a repeated read once. The receiver renews its lease every second, learns from the
response whether its reads are queued, and gives up only after 10 s without such a response. The calls keep their encoding.

**Cost:** A move or a mirror needs up to six more round trips to reach its full rate, and 10 s to give up a dead source.

**Test:** `TestThrottledMoveFinishesAndIsChargedOnce`, `TestCopyOutlastsLowBandwidthAndShortPartition`.
