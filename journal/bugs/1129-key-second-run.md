# 1129: a script's `key=` was refused on its second run

**Found by** an independent model tester of the fixes.

**How it showed.** With a `__pycache__`, or an unused global that holds the time.

**Cause.** Equal constants are shared differently in compiled files, and every global was sent.

**Fix.** Equal constants are written as one, and see 1123.

**Test.** `test_compiled_files_do_not_change_what_is_sent`.

**Cost.** None.
