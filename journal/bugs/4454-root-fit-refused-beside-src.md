# 4454: a fit with ROOT was refused beside a folder named `src`

**Found by** an independent model tester of the fixes.

**How it showed.** The result was refused for lack of that folder.

**Cause.** ROOT looks up its libraries' search paths as they stand, such as `$ORIGIN/../src`. tess shortened that to `src`.

**Fix.** Paths through `$ORIGIN` are passed over, since they fail at home too.

**Test.** `test_a_miss_that_changes_nothing_is_accepted` in `test_files.py`.

**Cost.** None.
