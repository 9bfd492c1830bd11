# The goodput test of overload failed by chance

**Found by** `TestFlowControlUnderOverload`, which lost 10.2% of the capacity at 8 KiB and four times the load, against a bound of 10%.

**Symptom.** An unrelated change of the root altered the schedule of seed 1.

**Cause.** The loss has a mean of 7.0% and a standard deviation of 1.9 points over 48 seeds. At 7bd288b it was 6.3% over 10 seeds, and 9.8% for seed
1. A closed loop of the same age loses 3 to 6% without any overload.

**The first change.** The test bounded only the mean of three seeds, at 9%. Changes of admission were tried first. A later halving of
the window, and no pacing of small requests, gained nothing over 36 seeds. Slower or earlier pacing gained under a point, and refused requests in
`TestNetworkDelayCausesNoRefusal`.

**Cost.** Six more simulated runs.

**The second cause.** At ten times the load, 30 seeds lost 7.5% at 8 KiB and 12.0% at 256 KiB, where one exceeded the bound of 20%. With no scheduled flush, 12 and 8 seeds lost 4.5% and 0.4%.

**The second fix.** A flush that becomes due while its node refuses writes moves once, by a quarter to one period. The losses are now 3.1% over 12 seeds and 1.4% over 30, at most 5.8% and 9.9%.
This gains nothing in an overload that outlasts the period. Such a node holds up to twice the unflushed history, within its memory budget.

**The bound is restored.** Each seed at 8 KiB again has the bound of 10%, beside that of the mean. Over 16 seeds at each of the three loads, the loss had a mean of 2.2% and a maximum of 5.7%.
A [third cause](uniform-overload-moves-leaders.md) failed the test at 256 KiB.

**The bound at 256 KiB.** It stays at 5% of a control cluster and 20% of the initial capacity. Over 12 seeds at each load at c5dc526, the loss against the initial capacity
was between -3.5% and 10.4%, with a median of 3.4%. One of those 36 runs exceeds 10%. That reference counts only about 140 puts, on a new cluster.

**Tests.** The same test and `TestOverloadPostponesEachFlushOnce`.
