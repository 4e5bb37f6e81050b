# 1809: sound work failed as "goes into a package's settings"

**Found by** a model developer, who reconstructed it from an unfinished fix. An independent model tester's report on the fixes of 1601 to 1609 was lost, and may have had it under another number.

**How it showed.** A changed value was an argument of a loader that also called `np.seterr`, or went to print options, or to ROOT where the function used none.

**Cause.** The fix of 1604 compared every argument of a function that sets anything, and ROOT's settings always.

**Fix.** Only the arguments that reach the setting count, ROOT counts if sent code uses it, and print options do not. Search paths count again since 2061.

**Test.** `test_a_change_that_reaches_no_setting_in_use_is_accepted`.

**Cost.** None known.
