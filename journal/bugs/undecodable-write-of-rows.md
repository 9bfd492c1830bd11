# A valid write of rows stopped every replica of its cell

**Symptom.** The first `restore` under TLS made all three replicas of a cell exit with "cell entry of 62 bytes, after 1 commands: corrupt
data". They failed again at each restart, because the entry was committed.

**Cause.** The decoder of log entries accepted only the flag of `if_revision` on a write of rows. The encoder also sets flags for the
principal, `min` and `max`, and validation accepted those. So any client could also stop a cell without TLS, by setting `min`.

**Fix.** The decoder accepts every known flag on that command.

**Test.** `cell.TestEveryValidWriteDecodesWithItsPrincipal` checks that validation implies decoding, for every type of write and every
combination of optional fields. `tests.TestPrincipalIsStoredAndOwnsItsRequestIDs` found it.
