# A base64 field of a CSV export could start like a formula

**Found by** independent testing of exports at 7bd288b.

**Symptom.** One binary value in 64 started with `+`.

**Cause.** The export uses the standard base64 alphabet.

**Fix.** Such a field gets an apostrophe first, which `import` removes. The URL alphabet has `-` in that position, which starts a formula too, and would change most fields.

**Cost.** A strict base64 decoder, such as that of an earlier `import`, rejects those fields.

**Tests.** `cli.TestCSVKeepsDataAsText`, `tests.TestBase64FieldWithLeadingPlusRoundTripsAsText`.
