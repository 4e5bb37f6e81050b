# 1505: the script's `sys.modules[__name__]` was empty in a job

**Found by** an independent model tester of the fixes.

**How it showed.** `inspect.getmembers` found no cuts, and `getattr(module, "PT", 10)` gave 10.

**Cause.** The script's code was read as that of no module, so `__main__` did not count as held.

**Fix.** It is read as `__main__`'s. The globals that it names travel, those with a leading `_` too, and the others fail by name.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with the script's own setting; `test_using_what_could_not_come_fails_by_name`.

**Cost.** None.
