# The goodput test of overload failed by chance

**Found by** `TestFlowControlUnderOverload`, which lost 10.2% of the capacity at 8 KiB and four times the load, against a bound of 10%.

**Symptom.** An unrelated change of the root altered the schedule of seed 1.

**Cause.** The loss has a mean of 7.0% and a standard deviation of 1.9 points over 48 seeds. At 7bd288b it was 6.3% over 10 seeds, and 9.8% for seed
1. A closed loop of the same age loses 3 to 6% without any overload.

**Fix.** The test bounds the mean of three seeds at 9%, and checks everything else for each. Changes of admission were tried first. A later halving of
the window, and no pacing of small requests, gained nothing over 36 seeds. Slower or earlier pacing gained under a point, and refused requests in
`TestNetworkDelayCausesNoRefusal`.

**Cost.** Six more simulated runs. No single run has a bound any more. At ten times the load the mean is 8.0%, so a change of the schedule can still exceed the bound.

**Tests.** The same test.
