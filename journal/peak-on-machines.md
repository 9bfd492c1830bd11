# The peak on separate machines

## Questions

One machine cannot answer these, because its loopback has no cost per packet, no tunnels and no slow host.

1. Does one region of 12 eight-core servers carry 3.83M requests/s on 150M keys without an error, at a write p99 of 80 ms? What limits its saturated rate?
2. Do six such regions carry the full peak for 5 minutes, and then a silent server, a dead root leader and a partition?
