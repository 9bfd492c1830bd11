# Twelve HTTP requests took 2.4 GiB of a node

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** Each had 4 MB of empty comparisons, and needed no grant.

**Cause.** The gateway built 1.39 million structs before any check, and reserved only the text.

**Fix.** It counts the objects and the elements of the text first. It refuses more than 131,072 objects with status 400, and reserves the memory of the others until the response.

**Cost.** One pass over the text.

**Test.** `etcdhttp.TestDecodedElementsCountAgainstInputBudget`.
