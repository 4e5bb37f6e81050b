# 1603: a path that is only carried along fails the job

**Found by** an independent model tester of the fixes.

**How it showed.** Copying, logging or returning a path that an import made fails, as does opening it after `from cuts import fn` or `import_module`. Python may cut the message short in a `TypeError`.

**Cause.** Since 1502 such a path may be a label or a file, so any use fails. Only import statements count as importing in the function.

**Fix.** The path stays the caller's text, and leads to the sent copy (see 1601).

**Still open.** Where the sent code makes paths from `__file__` or the working folder, the stand-in stays, since a key in one spelling would miss the other. With ROOT or `ctypes` the path can be a key and be copied, but not be opened (1812). See `test_a_path_that_may_mean_either_place_fails_by_name`.

**Test.** `test_a_sent_files_path_may_be_copied`, `test_paths_follow_a_module_that_was_sent`, `test_paths_follow_a_file_that_was_sent`.

**Cost.** None.
