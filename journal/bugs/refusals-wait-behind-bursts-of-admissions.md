# Refusals waited behind bursts of admissions

Open, and mitigated. At c5dc526, one of 160 seeds fails, with 60 ms; the median is 33 ms.

**Found by** `TestFlowControlUnderOverload` with new seeds. At 128 B and ten times the capacity, 7 of 81 seeds had a p99 of refusals above its bound of 50 ms, at most 66 ms.

**Cause.** A shedding window paced only the second half of its queue. After a large batch of results, the first half filled at the rate of the arrivals. That
work exceeded the CPU, so refusals queued behind it, and the results came in another large batch.

**Change.** From 64 requests on, a shedding window also paces the first half, at 250% of its service rate. One of the same 81 seeds then failed, and none of 60 new ones; the goodput was unchanged.

**Failed attempts.** Pacing at 200% failed 3 of 60 seeds. Keeping the node in the shedding state when its queue empties just after a refusal changed no result.

**What remains.** The limit of the queue and both pacing rates follow the best recent period. A batch of results puts the work of several periods into one, so the
limit rises, and the longer queue ends in a larger batch. In seed 72, a node served from under 500 to about 1,900 puts in a period, and the queues grew from about 1,000 puts to 1,900.
A stall of all disks for 300 ms starts this at once: the p99 of the next second was 43 to 105 ms in 12 seeds, and 12 to 26 ms without the stall.

**A fix that was not kept.** A shedding window was limited to 125% of a moving mean of its periods. The p99 was then at most 42 ms in 40 seeds, seed 72 included, and 48 ms after six stalls.
But the mean recovers slowly from an outage. After a stall of 1.5 s at 85% of the capacity, four runs with 8 KiB values refused 209 puts instead of 8. That is worse than a late refusal.

**Cost.** For a second after an overload, a burst of over 64 requests is refused sooner.

**Tests.** `TestSheddingWindowPacesBurstBelowHalfOfItsLimit`. `TestKnownBugRefusalsAreLateAfterBatchOfResults` shows what remains.
