# A variable whose name was built was missed in silence

**Found by** an independent model tester, among [fifty functions](../fifty-functions.md) and those that followed.

**How it showed.** A slow function used `os.path.expandvars("$YEAR")`, and gave 0 in the jobs. `os.getenv(f"LUMI_{era}")` did the same.

**Cause.** Packages look for many variables, so a missing one counted only if a text of the code was its very name.

**Fix.** It also counts if own code looked for it. The first attempt searched texts for `$NAME`, and failed for a text in a closure; it would also have missed built names.

**Test.** `test_a_variable_is_missed_however_the_function_spells_it`.

**Cost.** A look at a few frames for each lookup that fails.
