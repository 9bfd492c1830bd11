# One lost disk and one copied directory leave a group of three unavailable (open)

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** The group refuses requests until `recover`, even if the copy is current.

**Cause.** A is lost, B is a copy and C is intact. In one history the copy is current. In another, A and B committed a write after the copy was taken, while C was slow.
B and C have the same disks in both, so serving in the first means losing an acknowledged write in the second.

**Fix.** None is possible without an operator. Letting `CONFIRM_COPY` waive the reply of A was rejected: an outdated B may also have forgotten a vote, and nothing would fence
A if it returned, or report the loss. `recover` takes the same consent, and does both.

**Cost.** None.

**Tests.** `TestKnownBugLostDiskAndCopyLeaveGroupUnavailable`.
