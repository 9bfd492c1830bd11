# A rolling upgrade while a region was down made the root refuse changes

**Found by.** Independent testing of upgrades and copies, after the fixes that caused it.

**Symptom.** `rule set` exited 5 after the last restart.

**Cause.** Root replicas pass their knowledge of recoveries in a field that release 0.4 lacks.

**Fix.** For the root, the reply of a regional peer that knows all recoveries counts too. Release 0.4 sends that.

**Cost.** None.

**Test.** `TestRootKnowsRecoveriesFromRegionalPeer`.
