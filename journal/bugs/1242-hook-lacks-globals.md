# 1242: a module's hook lacked its globals

**Found by** an independent model tester of the fixes.

**How it showed.** A logging filter, a warning format or a module's `__getattr__` failed every job.

**Cause.** Since the fix of 1123 only the globals that sent code names travel, and a hook's code comes from the import.

**Fix.** Plain data travels if the sent code holds the module, and so does what the source spells out. A function, class or lambda that an import hands to a package that the sent code uses counts as sent code, so the globals that it names travel.

**Test.** `test_a_hook_has_a_computed_setting_though_its_module_is_not_held`, `test_what_only_another_function_reads_stays_at_home`.

**Cost.** Such a hook's globals are part of what a key stands for. One that is installed through another object still fails by name.
