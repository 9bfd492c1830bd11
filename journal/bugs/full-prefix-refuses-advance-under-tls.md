# A full prefix refused the advance of a principal

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** Under TLS, `ADVANCE` failed as `NO_SPACE` at a quota.

**Cause.** A quota was treated like a full node, which exempts only the advances without a principal.

**Fix.** No quota applies to an advance.

**Failed attempts.** Making `CanGrow` false for it failed `TestFullCellRefusesAdvancesOfPrincipals`: a full node must still refuse the results that a reader
could store.

**Cost.** None.

**Test.** `TestFullPrefixAcceptsAdvanceOfPrincipal`.
