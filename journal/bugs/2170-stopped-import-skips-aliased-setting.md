# 2170: an import that stopped skipped a setting made through another name

**Found by** an independent model tester of `tess.map`.

**How it showed.** A wrong mean, when `base = TH1` and `base.StatOverflows(True)` followed a read of an unsent file.

**Cause.** The check of 2073 knows only imported names.

**Fix.** The settings of 2062 are read at home, however they were made.

**Still open.** Any other is still skipped, as in 1334.

**Test.** `test_a_setting_that_the_sources_do_not_show_is_not_skipped`. Its cases with another setting are expected to fail.

**Cost.** See 2062.
