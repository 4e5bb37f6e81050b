# 1242: a module's hook lacked its globals

**Found by** an independent model tester of the fixes.

**How it showed.** A logging filter, a warning format or a module's `__getattr__` failed every job.

**Cause.** Since the fix of 1123 only the globals that sent code names travel, and a hook's code comes from the import.

**Fix.** Plain data travels if the sent code holds the module, and so does what the source spells out. A function, class or lambda that an import assigns to a package's attribute counts as sent code if sent code names that attribute.

A global that a logging filter, handler or formatter reads keeps the value of the job's own import. That uploads nothing, and can change only messages.

**Still open.** Any other hook, such as a codec's, fails by name if it reads a computed global. Sending those uploaded passwords (1807), and the import's value might change a result. `test_a_hook_that_computes_has_its_setting_though_no_code_names_it` is expected to fail.

**Test.** `test_a_filter_has_a_computed_setting_though_no_code_names_it`, `test_a_hook_has_a_computed_setting_though_its_module_is_not_held`, `test_what_only_another_function_reads_stays_at_home`.

**Cost.** Such a hook's globals are part of what a key stands for.
