# A bounded read exceeds its bound after a freeze of both clocks (open)

**Found by** an audit of the documents at a6f3282a. The page on local reads stated it, but the fault model tolerates any pause without a wrong answer.

**Symptom.** A mirror is frozen for 20 s with its monotonic clock and its wall clock. It then answers a read with a bound of 3 s without a write that was acknowledged during the freeze.

**Fix.** The node alone has the same state and the same clock readings as if it had never been frozen. [Its peers and the Go client](../frozen-nodes.md) now detect the freeze in most cases.

**Test.** `simulation.TestKnownBugBoundedReadExceedsBoundAfterFreezeOfBothClocks`.
