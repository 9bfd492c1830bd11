# `changes` skipped the cuts before a lost interval of the root

**Found by** independent testing of feeds at 7bd288b.

**Symptom.** A consumer that followed the runbook got 0 of 20 writes whose cuts were intact.

**Cause.** The feed lists cuts ahead. The error of that list discarded the cuts that were queued.

**Fix.** The error is raised once the queue is empty.

**Cost.** None.

**Tests.** `TestChangesDeliverEverythingBeforeLostCuts`.
