# Refusals waited behind bursts of admissions

Mitigated. One of 141 seeds still fails.

**Found by** `TestFlowControlUnderOverload` with new seeds. At 128 B and ten times the capacity, 7 of 81 seeds had a p99 of refusals above its bound of 50 ms, at most 66 ms.

**Cause.** A shedding window paced only the second half of its queue. After a large batch of results, the first half filled at the rate of the arrivals. That
work exceeded the CPU, so refusals queued behind it, and the results came in another large batch.

**Change.** From 64 requests on, a shedding window also paces the first half, at 250% of its service rate. One of the same 81 seeds then failed, and none of 60 new ones; the goodput was unchanged.

**Failed attempts.** Pacing at 200% failed 3 of 60 seeds. Keeping the node in the shedding state when its queue empties just after a refusal changed no result.

**What remains.** The remaining seeds still alternate between large batches and idle periods. The cause of that is unknown.

**Cost.** For a second after an overload, a burst of over 64 requests is refused sooner.

**Test.** `TestSheddingWindowPacesBurstBelowHalfOfItsLimit`.
