# 2065: a lack beside a sent module passed in silence

**Found by** an independent model tester of `tess.map`.

**How it showed.** 2,000 for 12,000: a `glob` beside `__file__` found no tables.

**Cause.** Nothing in the job's own folder was noted, and a sent module's `__file__` is there.

**Fix.** Such a path comes back as the one beside the caller's module, and so does one through its parent folder. A pattern comes back with its number of matches, so that other files beside the module do not count.

**Still open.** A relative name is not noted: packages try many, and `result()` may be called in another folder. `test_a_lack_by_a_relative_name_is_noticed` is expected to fail.

**Test.** `test_a_lack_beside_a_sent_module_is_noticed`, `test_a_lack_next_to_a_sent_modules_folder_is_noticed`, `test_a_folder_that_was_sent_beside_a_module_may_grow`, `test_a_job_may_make_files_beside_a_sent_module`.

**Cost.** `os.listdir` or `os.walk` of a sent module's own folder is refused if the caller's has more names, since nothing shows which were wanted. Use `glob`.
