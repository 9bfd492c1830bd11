# With 200 cross-cell prefixes, nodes rejected the tokens of `changes`

Found by independent testing of feeds at a6f3282a. A replay ended when it moved to another node within a cut.

**Cause.** The bound on the parts of a token counted only cells, but a position also changes at both ends of each declared prefix.

**Fix.** The bound counts the declared prefixes too.

**Cost.** A forged token can open that many more cursors.

**Test.** `TestTokenWithinCutHoldsPositionsOfEachCrossCellPrefix`.
