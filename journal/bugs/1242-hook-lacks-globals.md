# 1242: a module's hook lacked its globals

**Found by** an independent model tester of the fixes.

**How it showed.** A logging filter, a warning format or a module's `__getattr__` failed every job.

**Cause.** Since the fix of 1123 only the globals that sent code names travel, and a hook's code comes from the import.

**Fix.** Plain data travels too, if the sent code holds the module, as after `import cuts`.

**Still open.** After `from cuts import fn`, or for other kinds of global, a hook still fails the job. Sending all the plain data that any function of the source names mended that, and was undone: a tester showed that it uploaded an unrelated password, and broke `key=` again.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with a hook's setting and a format string.

**Cost.** None measured.
