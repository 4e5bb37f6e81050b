# 1333: a global that did not travel passed `isinstance` in silence

**Found by** an independent model tester of the clients.

**How it showed.** A correction that could not be pickled was skipped, as were cuts found by `inspect.getmembers`.

**Cause.** The stand-in answered with its own class, and `sys.modules[__name__]` did not count as holding a module.

**Fix.** It answers with the class of the caller's value if the job's import made one of that class, and otherwise fails. A module reached through `sys.modules` is held, and so is the script as `__main__`, where `getattr(__main__, "PT", 10)` gave 10. A pickle among the data brings the classes that it names. `type(x) is C` cannot be intercepted.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with a module's own members; `test_using_what_could_not_come_fails_by_name`.

**Cost.** None measured.
