# 2073: an import that stopped in the job skipped its settings

**Found by** an independent model tester of `tess.map`.

**How it showed.** About 98,000 for 198,000: the module read a file that the job did not find, and never reached `StatOverflows`.

**Cause.** A job carries on after such an import, since it has the caller's globals. A package's settings are not among those.

**Fix.** The job fails, with the line and the error, if the import stopped before its last setting of a package that the functions use.

**Test.** `test_an_import_that_stops_before_a_setting_fails_the_job`, `test_an_import_may_stop_where_no_setting_in_use_is_left`.

**Cost.** That holds too for a setting that would not have changed the result.
