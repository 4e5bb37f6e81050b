# 2062: a flag that was set at home made the job skip a setting

**Found by** an independent model tester of `tess.map`.

**How it showed.** 48,963 for 99,000, when `if not _ready:` guarded `StatOverflows` and the function had been tried at home.

**Cause.** Since the fix of 1803, a flag stayed at home only if its function declared C++.

**Fix.** A flag that guards only settings stays at home. If it guards more, repeating and skipping may both be wrong, so the job fails when the flag differs from that of its own import.

**Still open.** Only modules' sources are read. A setting that the script itself has made, with a flag or without, is lost: a package's state cannot be read in general. `test_a_setting_that_the_script_has_made_is_noticed` is expected to fail. A setting is also skipped if its guard is a key in a table that other code reads too.

**Test.** `test_a_package_is_set_up_in_the_job_though_it_was_at_home`, `test_setting_up_that_can_be_neither_repeated_nor_skipped_is_refused`.

**Cost.** A function that both loads a table and sets a package up under one flag is refused once it has run at home.
