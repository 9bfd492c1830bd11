# The placement example failed after the first steps of the README

Found by independent testing of the user guides at a6f3282a. Each bill reported an inconsistent cut.

**Cause.** The README writes `quota/a`, and the example claimed all of `quota/`.

**Fix.** The example keeps its keys below `placement/`.

**Cost.** It no longer finds the keys of its earlier runs.

**Test.** The test in `tests/placement_example_test.go` writes that key first.
