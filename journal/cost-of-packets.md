# Packets, bytes and wake-ups on separate machines

## Question

At the [peak](peak-on-machines.md), a server spends as much time in the kernel and its tunnels as in its own code, and has little margin. Loopback has neither cost.
Which of these gives one region of 12 servers the most margin: fewer bytes (direct routes at the job's rate), fewer packets (frame intervals), or fewer wake-ups (a least turn interval)?
Do the leader transfers for slow links gain anything there? All variants run on the same machines, because machines differ more than commits do.

The second run asks whether the intervals that follow from the first engage by themselves on the full job of one region, and whether other divisors are better.
