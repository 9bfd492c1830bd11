# A watch with previous rows sent a response above 4 MiB

Found by independent testing of feeds at a6f3282a. A default gRPC client could never pass one transaction on three values of 1 MiB.

**Cause.** The size of a revision was tested before a change was added, and a change with its previous row has 2 MiB.

**Fix.** The test includes the next change.

**Cost.** None.

**Test.** `TestResponseWithPreviousRowsFitsDefaultLimitOfGRPC`. The two joined pages of `history`, which the report names by reading, were not examined.
