# 4283: `~` and `null` in a task file's list were not taken for blanks

**Found by** an independent model tester of the pilots' fixes, by reading.

**How it showed.** `site: [null]` named a site "null", where `site: null` is refused.

**Cause.** A list's items were blank only if their text was.

**Fix.** YAML's null is blank in a list too, except among a command's words. A dangling `-` under `jobs` was already refused.

**Test.** Four more rows in `internal/cli/blank_test.go`.

**Cost.** None.
