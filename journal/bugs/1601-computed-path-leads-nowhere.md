# 1601: a path that a module made after its import led nowhere

**Found by** an independent model tester of the fixes.

**How it showed.** 3,000 for 9,000: a `glob` in the caller's folder found no tables, and the weight was dropped.

**Cause.** Since 1502 only whole texts that the job's import made too were known for paths.

**Fix.** In an own module's globals, a path under a sent module's hidden folder whose copy the job has can be compared and be a key. Any other use fails by name. Moving it would rewrite labels again, as in 1503.

**Still open.** A text that names no sent file, such as a pattern, stays as it is, and so do the script's own texts. Nothing tells these from labels.

**Test.** `test_a_path_that_a_module_made_after_its_import_fails_by_name`, `test_a_path_that_a_module_made_after_its_import_is_still_a_key`. `test_a_pattern_that_a_module_made_after_its_import_is_noticed` is expected to fail.

**Cost.** A path that is made on first use worked in 0.5.0, and now fails after a trial at home. So does printing or returning it.
