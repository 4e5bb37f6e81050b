# A cut-off region started jobs whose sent files it lacked

**Found by** `TestHandoutsChangeNoAnswer`, which failed once in four runs on a busy machine. **Open.**

**How it showed.** Jobs of two tasks waited a minute for `bundle.tar` behind the cut, and gave up their slots. So the relay never had all the reports.

**Cause.** By the logs alone, the jobs were in the relay's stock before their sent files were in the region's caches. That was not confirmed in the code.

**Fix.** None yet. A job should count as stocked only once its sent files are in the region.

**Test.** That test, by chance. It is unchanged.

**Cost.** None.
