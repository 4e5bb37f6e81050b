# 2074: Path.glob missed sent files in Python 3.13

**Found by** an independent model tester of `tess.map`.

**How it showed.** 0 for 2,000 with an exact name, and a refusal with a pattern.

**Cause.** 3.13's `glob` keeps `os.scandir` and `os.lstat` in a class, from before the view replaces them.

**Fix.** The view replaces those too.

**Test.** `test_pathlib_finds_the_copies_in_every_version` fails without the fix in 3.13, and `test_the_functions_that_glob_keeps_since_python_3_13_are_replaced` in any version.

**Cost.** It names a private class of the standard library. Where that is absent, nothing is replaced.
