# 1603: a path that is only carried along fails the job

**Found by** an independent model tester of the fixes.

**How it showed.** Copying, logging or returning a path that an import made fails, as does opening it after `from cuts import fn` or `import_module`. Python may cut the message short in a `TypeError`.

**Cause.** Since 1502 such a path may be a label or a file, so any use fails. Only import statements count as importing in the function.

**Still open.** This reopens part of 1341. Moving every such path was tried there, and gave wrong results (1502, 1503). Nothing else was tried, for lack of time.

**Test.** `test_a_sent_files_path_may_be_copied` is expected to fail. So are `test_paths_follow_a_module_that_was_sent` and `test_paths_follow_a_file_that_was_sent`, which are back in their first form: the fix of 1502 had narrowed them, though they were right.
