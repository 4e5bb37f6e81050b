# 4810: a setting that a module made from the script's arguments was lost

**Found by** an independent model tester of the clients.

**How it showed.** Jobs had 16 for 32 after `if "--tight" in sys.argv` at a module's top, or after the script had set `cfg.pkg.CUT`.

**Cause.** The fix of [4720](4720-home-setting-overrides-import.md) left such statements to the job, whose imports have no arguments.

**Fix.** If a sent module may read the arguments, the session's values are sent again, except for modules that read the environment. A package is also found through an own module that holds it.

**Test.** `test_what_a_jobs_own_import_would_set_otherwise_is_sent`.

**Cost.** A module that reads both is still left to the job, as in [3324](3324-calls-are-not-checked.md).
