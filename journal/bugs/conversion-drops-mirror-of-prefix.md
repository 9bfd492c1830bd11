# A conversion took etcd keys out of their mirror

**Found by.** Independent testing of the upgrade at a6f3282a.

**Symptom.** After `namespace create --from-prefix` of a mirrored prefix, the loss of its region lost every later etcd write.

**Cause.** The namespace took only the region from the rule of its source.

**Fix.** Before the namespace opens, the node gives its prefix a rule with the regions, the replica count and the retention of the source, if it lacks them (`policy.PlanConversionRule`). The command waits for the replicas, and names the prefix that pin schedules and backups must include.

**Cost.** Such a namespace gets a cell and a rule of its own. The rule outlasts its deletion. Namespaces that release 0.4 has converted need the rule by hand.

**Test.** `policy.TestConvertedNamespaceKeepsSettingsOfSourcePrefix`, `TestConversionKeepsRetentionOfPrefix`.
