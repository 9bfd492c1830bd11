# Responses with the keys of a lease were outside every memory bound

- **Found by:** independent testing of 365eb14. 7bd288b has the bug too.
- **Symptom:** 100 calls of `LeaseTimeToLive` per second over a slow link took a node with 1 MB of data to 2.2 GiB.
- **Cause:** Only eight listed methods had their unsent responses counted.
- **Fix:** Every unary response counts. The list only selects `OVERLOADED` for reads; any other method gets `OUTCOME_UNKNOWN`.
- **Cost:** A connection above its share also gets errors for status, lease and administrative responses of 4 KiB or more.
- **Test:** `TestEveryUnaryResponseIsAccounted`.
