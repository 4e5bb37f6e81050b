# 2167: a flag in an attribute made the job skip a setting

**Found by** an independent model tester of `tess.map`.

**How it showed.** 49,031 for 99,000, when `if not self.ready:` guarded `StatOverflows` and the function had been tried at home.

**Cause.** Only plain globals are recognised as flags.

**Fix.** The settings of 2062 are read at home, whatever guards them.

**Still open.** Any other is still skipped. Keeping an attribute at home would risk 2161, since the source does not show who else reads it.

**Test.** `test_a_setting_that_the_sources_do_not_show_is_not_skipped`. Its cases with another setting are expected to fail.

**Cost.** See 2062.
