# The peak on separate machines

## Questions

One machine cannot answer these, because its loopback has no cost per packet, no tunnels and no slow host.

1. Does one region of 12 eight-core servers carry 3.83M requests/s on 150M keys without an error, at a write p99 of 80 ms? What limits its saturated rate?
2. Do six such regions carry the full peak for 5 minutes, and then a silent server, a dead root leader and a partition?
3. Do cuts continue on about 1,000 one-core machines with readers in every region, now that they are [pushed](pushed-cuts.md)? 108 local nodes showed no stop, but neither had 54 machines before the run that failed.
