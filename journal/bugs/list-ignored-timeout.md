# A list over many sparse cells never returned

**Symptom.** A list over 40 empty cells of another region timed out in the client. Each retry started at the same key, and
the abandoned list went on in the gateway.

**Cause.** The gateway continued into the next cell until the page was full. Only a failed attempt checked the deadline.

**Fix.** Once half of the timeout has elapsed, the page ends at the cell boundary, with `next_key` set. It may have no rows.

**Test.** `TestListOverManyRemoteCellsProgressesWithinItsTimeout`.
