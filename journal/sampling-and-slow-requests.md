# Hot keys and slow requests

With 60,000 gets/s on three keys, `status` named only the cell. An increment that took 808 ms left no trace, and the histogram, which timed one operation in 256, missed it.
The budget for a remedy was 1% of the main job's CPU, without an allocation per request.

## Options

Only the chosen ones were built, so the others have no measurements.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How to see that a call was slow | A clock read for each call | Two reads in each turn of a loop, and a comparison for each call. One read missed a stall within the turn that finishes the call. |
| Where to keep the times of stages | In each call, whose size limits the throughput of reads | In a map, only for calls that wait or retry |
| How to divide the time of a write | Timestamps through the consensus loop and the peer protocol | Its revision, which is normally the time of its proposal. That also works on a node that forwarded it. |
| Which slow calls to keep | The latest, which one overload replaces in milliseconds; the slowest ever, which hide every later incident | The 8 slowest of each 10 s |
| How to count slow calls | Shared atomic counters, although in an overload every call is slow | A batch for each turn |
| How to find hot keys | A sketch, which cannot be filtered by prefix or cell afterwards | A ring of samples, aggregated for each query |
| The sampling rate | A fixed 1/256, which gives four samples in 10 s at 100 operations/s | 1 at the start of each second, halved after each 32 samples; each sample has its weight |

## Measurements

One run of the main job on three nodes of four cores: 1.83M operations/s, 3M keys, 192 cells, read p99 29 ms.

| Quantity | Result |
| --- | --- |
| Share of the servers' CPU in `perf`: `recordOutcome` and its callees, without the release of credits | 0.22%, including the sampling that existed before |
| Total rate by `top`, and by the generator | 1,835,000/s and 1,828,000/s |
| `top keys`, `top principals`, `slow-requests` under that load | 67, 64 and 22 ms |
| `top keys` over three idle regions; in a region that is cut off | 0.24 to 0.32 s; 1.05 s |
| An increment with both followers paused: 807 ms for the command | `propose=0.1ms,commit=788.3ms` |

A profile omits the effect on caches, and the few stores elsewhere. No comparison of throughput was run, because its noise is far above 1%.

## A threshold that follows the p99

`slow-requests` started at 32 ms, so it could not explain a p99 below that. `status` also needed a p99 for each node, and one sample in 256 gives none below several thousand operations per second.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which calls the histogram counts | A higher sampling rate at a low load, with weights | All. The duration was already computed for the comparison with 32 ms. On three saturated nodes, `countLatency` and `recordOutcome` took 0.25% of the CPU time in `perf`. |
| Resolution | The doubling buckets of the metric | Four buckets within each, and interpolation. On exponential durations the error is below 5%. The metric keeps its bounds. |
| The last 10 s | A timer that rotates histograms, and wakes an idle node | The first turn of each second saves the counts, and a query subtracts the oldest copy. |
| The threshold | The p99 alone, which is the maximum at a low rate, and hides a second slow call behind the first | The lower of the p99 and 32 ms |
| What to keep | One ring of 128 periods. Normal traffic now fills it, so an incident would be gone after 21 minutes. | A second ring for the periods without a call above 32 ms |
