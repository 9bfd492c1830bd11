# A decommission took 70 s, and failed the promise check (open)

**Found by** `make test-promises-plain` at b066a1de, beside the simulations on a machine with a load of 80 to 150. Eight of nine earlier runs of that seed had passed, and the ninth had another cause.

**Symptom.** The check allows 60 s. Its other two violations followed from the node that was still leaving. No answer was wrong.

**Cause, from the logs.** One copy of 8.6 MB took 54 s, and copies of 1.5 and 4 MB took about 10 s. A move is [background work](../../docs/flow-control.md#background-work), whose least rate on a node of one core is 512 KiB/s.
Written bytes count twice, and the scans of the check share that rate. The throttle's metrics were not recorded, so this is inferred.

**Open.** Either the copies of a decommission rank above scans, or the check requires progress at that rate instead of a fixed time. Until then `.ci/run` does not run the promise check, whose limit is unchanged.

**Test.** None; it showed once.
