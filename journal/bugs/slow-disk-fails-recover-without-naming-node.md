# A slow disk on an unrelated node fails `recover` (open)

**Found by.** Independent testing of recoveries at 7267161.

**Symptom.** With writes of 1.2 s on a node without a replica of the lost cell, `recover` failed after 20 s in 2 of 5 runs, and named no node. A repetition succeeded. 7437957 does not need that node.

**Cause** (from the code). Every survivor must store the pending recovery within 2 s. The timeout of the last attempt replaces the refusal that names the node.

**State.** No fix was tried. It has no test, because it depends on timing.
