# 1242: a module's hook lacked its globals

**Found by** an independent model tester of the fixes.

**How it showed.** A logging filter, a warning format or a module's `__getattr__` failed every job.

**Cause.** Since the fix of 1123 only the globals that sent code names travel, and a hook's code comes from the import.

**Fix.** Plain data travels too, if the sent code holds the module, as after `import cuts`. Otherwise a global that nothing names travels if it tells nothing that the source does not: data made of the source's literals, simple functions, and names from the standard library.

**Still open.** After `from cuts import fn`, a hook that reads a global computed at home fails the job, now by that global's name. Nothing tells it from a password: sending all the plain data that any function of the source names was undone, as it uploaded one and broke `key=`. Keeping the job's own value would be silently wrong where the caller's differs. `test_a_hook_has_a_computed_setting_though_its_module_is_not_held` is expected to fail.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with a hook's settings and helpers; `test_what_only_another_function_reads_stays_at_home`.

**Cost.** An own module's functions and literals travel twice. Not measured.
