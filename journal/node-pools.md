# Routing between node pools

## Problem

A region of 156 two-core servers refused 21% of its peak on release 0.5. Every node forwarded to every other, so a frame held few operations, and about 9,000 packets/s saturate such a machine.

## Questions for separate machines

1. Do pools carry the peak on 156 servers, when the generators have all their real connections?
2. Should a client of 5,750 operations/s connect to each pool, or let its node forward?
3. Which intervals suit two cores, and what do the reports of positions cost there?
4. What is the saturated rate, beside that of one pool alone, and of release 0.5?
