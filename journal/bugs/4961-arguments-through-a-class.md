# 4961: a setting that an import makes from the arguments is lost if they come through a class

**Found by** an independent model tester of the fixes.

**How it showed.** A call with inputs had 16 for 32, where a class or another module's function parsed them.

**Cause.** A job's imports have no arguments. The fix of [4810](4810-import-sets-by-arguments.md) followed only functions that the same module's top names. It is now undone ([4971](4971-helpers-seed-is-frozen.md)), so every route from the arguments is open.

**Fix.** None. A search of the whole text was built first, and froze random seeds ([4925](4925-main-guard-freezes-settings.md)). Comparing two fresh imports would tell the two apart, and was not tried.

**Test.** `test_a_setting_that_an_import_makes_from_the_arguments_through_a_class_is_sent` is expected to fail.

**Cost.** None.

**In 0.9.0.** A job's imports [have the session's arguments](../randomness.md#imports-and-the-sessions-arguments). The expected failures are now tests.
