# A partition made a second key a lock

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** A holder created a second key while another cell of its lease was cut off. The handover of that key later fenced the holder.

**Cause.** The search for an earlier key of the lease read one range after the other, and took a failure for the absence of a key.

**Fix.** It reads all cells concurrently and ends at the first key. If it finds none and a cell does not answer, the put is UNAVAILABLE.

**Cost.** Availability: until a node has found a key of the lease, a put if absent with that lease may need the other cells that the lease has used.

**Test.** `TestSecondKeyIsNoLockDuringPartition`.
