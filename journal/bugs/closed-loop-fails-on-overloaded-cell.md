# A closed loop failed on one overloaded cell

**Found by** a rehearsal of the benchmark of a hot cell, with 4,000 puts in flight.

**Symptom.** Puts failed as `OVERLOADED` long before their timeout.

**Cause.** The send window reacts only to the refusals of a whole node. The refusals of one cell exhausted the retry budget, and were then final.

**Fix.** Such a call waits until a served call or the retry budget releases it. An exemption from the budget was rejected, because it does not bound the retried bytes.

**Cost.** An open loop gets up to half of `MaxOutstanding` of these refusals at their timeout instead of at once.

**Tests.** `TestClosedLoopSlowsDownForOverloadedCell`, `TestThrottledCallsAreBoundedAndExpire`.
