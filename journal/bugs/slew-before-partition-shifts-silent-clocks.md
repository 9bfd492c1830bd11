# A slew that began before a partition moved the clocks of the silent region

**Found by.** Independent testing of the clock surveys at 8ef5a0f. A regression of the [compensation of drift](silent-region-turns-drift-into-etcd-outage.md).

**Symptom.** One node and another region stepped 800 ms ahead, and that region was cut off 1.5 s later. An etcd header from the node was then 417 ms below a write that the region had acknowledged.

**Cause.** The node lowered its measurements of silent peers by all of its slew. Most of the slew of its step came after the partition, although the measurements had followed the step and were correct.

**Fix.** While a peer answers, the node records how much of its own lead is still to be slewed. Only slew beyond that amount lowers the measurement.

**Cost.** A step within 1 s after the last measurement is not compensated. It appears as a lead of the silent peer, which delays etcd calls.

**Test.** `TestSlewFromBeforePartitionDoesNotMoveSilentRegion`.
