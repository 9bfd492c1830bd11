# Scores and hedging

## Questions for separate machines

1. Which change lowered the saturated rate of one region by 8-13%?
2. Do hedges and bypasses shorten the tail where packets cost CPU time and every machine stalls at times, and what do they cost at saturation?
3. Does one region carry its peak with one connection for each of 6,667 services?
