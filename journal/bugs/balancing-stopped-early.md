# Balancing stopped while all cells were cooling down

**Found by** `TestGrowDestroyAndDecommission` on a busy machine: 90 s after three nodes were added, two of them still had one replica each.

**Cause.** The first round moved all six cells. The test for "no move is worth it" skipped cells that were cooling down, so it found none and
ended the balancing. A restart needs 15 rounds in a row above the higher tolerance. It did not get them, because the nodes' CPU was even, being
mostly their fixed cost, and the correction by measured CPU cancelled the predicted imbalance. No answer was wrong.

**Fix.** That test now includes cells that are cooling down, and the correction shrinks below a mean CPU share of 25%.
The growth from 6 to 12 machines was not measured again. Both mechanisms have since been
[replaced](../balancer.md#moves-that-never-ended); `TestSmallRegionFillsAddedNodes` covers the case.
