# 4810: a setting that a module made from the script's arguments was lost

**Found by** an independent model tester of the clients.

**How it showed.** Jobs had 16 for 32 after `if "--tight" in sys.argv` at a module's top, or after the script had set `cfg.pkg.CUT`.

**Cause.** The fix of [4720](4720-home-setting-overrides-import.md) left such statements to the job, whose imports have no arguments.

**Fix.** Only the second route is fixed: a package is also found through an own module that holds it. For the first, the session's values were sent again if a sent module might read the arguments. That froze random seeds three times, and was undone ([4971](4971-helpers-seed-is-frozen.md)).

**Test.** `test_what_a_jobs_own_import_would_set_otherwise_is_sent`. Its two cases with arguments are expected to fail.

**Cost.** None. The first route is open, as a part of [4961](4961-arguments-through-a-class.md).
