# An import doubled quoted line breaks and replaced undecodable bytes

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** With the line endings CR or CR CR LF, a quoted CRLF became two LFs. Two keys with bytes outside their encoding became one key with
U+FFFD.

**Cause.** Every CR was converted, and the decoders of `x/text` substitute instead of failing.

**Fix.** CR is converted only outside quotation marks, and CR CR LF is one ending. Any other unquoted CR is an error, and so is U+FFFD in decoded
text.

**Cost.** A UTF-16 file that really holds U+FFFD must be saved as UTF-8.

**Tests.** `bulk.TestUnambiguousRowIsStoredExactly`, `bulk.TestUndecodableBytesAreRejected`.
