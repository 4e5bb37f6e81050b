# 2061: a job compiled another year's header

**Found by** an independent model tester of `tess.map`.

**How it showed.** 16,000 for 14,000, after `AddIncludePath("inc/" + YEAR)` at import with a changed `YEAR`.

**Cause.** The fix of 1809 took search paths and `gStyle` for settings that change no result.

**Fix.** They are compared like any other. The working folder counts as the same in both places.

**Test.** `test_a_search_path_or_a_style_is_compared`, `test_a_search_path_may_be_the_callers_folder`.

**Cost.** A variable that goes into a search path must be in the job's software or in `env=`.
