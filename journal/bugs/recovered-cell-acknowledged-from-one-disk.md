# A recovered cell acknowledged writes from one disk

**Found by** the review of the promises at 7bd288b. It was a documented limit.

**Symptom.** Until new voters had their copies, a write was acknowledged once the source alone had it. A fenced sole voter also kept leading, because
it always passes its own quorum check.

**Cause.** The source of a recovery is the only voter, and so a majority.

**Fix.** A cell with one voter accepts no proposal. It serves reads. Its idle entries are withheld too, so the wait counts as an outage and expires no
lease whose holder cannot renew it. The root is exempt, because the nodes for further voters join through it. A fence deposes a sole voter with a
later term.

**Cost.** Writes resume one copy later, and not at all while the region has live nodes in only one zone. Cuts show the cell as lagging meanwhile.

**Tests.** `TestRecoveredCellAcknowledgesNoWriteFromOneDisk`, and the script `fence/sole_voter`.
