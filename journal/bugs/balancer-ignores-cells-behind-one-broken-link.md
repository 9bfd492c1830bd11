# The balancer ignored the cells behind one broken link

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** The cells of a leader that the balancer did not reach kept a dead voter for as long as that link was down.

**Cause.** Reports and moves went only directly. All other nodes saw the balancer as live, so none took over.

**Fix.** The balancer asks a silent node through another one of its region, and sends its moves the same way. A node with such a report is live. The answer
counts in the next round, so no round waits for a dead node.

**Cost.** A relay of release 0.4 refuses these calls, and the balancer then tries the next.

**Test.** `TestCellIsRepairedWhileBalancerLacksLinkToItsLeader`.
