# An import rejected a file with CR line endings and a quotation mark in its title

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** The import exited 2, but accepted the same file with LF.

**Cause.** The conversion of line endings took the mark for the start of a quoted field.

**Fix.** Quotation marks count only below the header, as with LF.

**Cost.** None.

**Tests.** `bulk.TestQuotationMarkInTitleOpensNoField`.
