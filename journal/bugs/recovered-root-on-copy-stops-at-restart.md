# A recovered root on an unconfirmed copy stops at the next restart of its source

**Found by** independent testing of recoveries at 22cccfe.

**Symptom.** One disk is lost, and the other two nodes run on unconfirmed copies. If the source restarts after `recover --root` and before the recovery of the cells, the root has no
leader. `CONFIRM_COPY` ends that. `status` also advised a return to the original directories, although that of the source counts as rolled back by then.

**Cause.** A source is exempt from the rule on copied majorities only until it has applied the start of its epoch. The node accepts its copy once all its groups have recovered, so
after the restart the only voter is a majority of copies.

**Fix.** Before an epoch starts on an unconfirmed copy, the node records that in a file that is bound to its file identity, like a confirmation. That replica no longer counts as a copy
in that epoch. Exempting every single voter of a later epoch would admit an outdated copy that was taken after the recovery. Confirming the whole copy at the start of an epoch would accept
losses in cells that the operator has not recovered.

**Cost.** On an unconfirmed copy, one file and three fsyncs for each recovered group.

**Tests.** `TestRecoveredRootOnUnconfirmedCopyRestarts` and `TestCopyOfRecoveredCopyNeedsConfirmation`.
