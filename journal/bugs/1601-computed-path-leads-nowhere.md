# 1601: a path that a module made after its import led nowhere

**Found by** an independent model tester of the fixes.

**How it showed.** 3,000 for 9,000: a `glob` in the caller's folder found no tables, and the weight was dropped.

**Cause.** tess guessed which texts were paths, and nothing tells a pattern from a label.

**Fix.** Texts stay as they are, and `view.View` leads Python to the sent copies. What a job looks for in vain comes back with its result, and `result()` refuses that if the caller's machine has it.

**Open in 0.6.0.** Compiled code opens files without Python, and nothing shows its arguments. It finds nothing at the caller's path, which ROOT reports but a bare `ifstream` may not. If the sent code uses ROOT or `ctypes`, the path of what was sent, or of its folder, fails by name (1812). One that the function joins from other parts, or whose file was not sent, is not guarded.

**Test.** `test_a_pattern_that_a_module_made_after_its_import_is_noticed`, `test_the_callers_folder_reads_as_at_home`, `test_a_file_that_was_not_sent_is_noticed_though_the_error_is_caught`, `test_a_job_has_the_sent_files_and_the_order_of_sets`.

**Cost.** See 1802 and 1805.

**In 0.7.0.** A job now has sent files at the caller's paths, by mounts, and the tracer records what it misses ([how](../map-checks.md)).
