# Row writes ignored unknown fields at apply

**Found by** the review of the promises at 7bd288b. It was a documented limit.

**Symptom.** None yet. A later release that added a field to a row would have made replicas diverge, against I11.

**Cause.** `WRITE_ROWS` had no strict form, because released logs must replay.

**Fix.** A command with the flag of the new feature level stops a replica at an unknown field. Transactions already use a strict command.

**Cost.** Apply checks the fields of each batch of rows.

**Tests.** `TestUnknownRowFieldStopsApplyAndReplaysAsReleased`.
