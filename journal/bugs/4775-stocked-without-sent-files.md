# A cut-off region started jobs whose sent files it lacked

**Found by** `TestHandoutsChangeNoAnswer`, which failed in two of five runs on a busy machine.

**How it showed.** Jobs of four tasks waited a minute for `bundle.tar` behind the cut, and gave up their slots. So the relay never had all the reports.

**Cause.** A relay took tickets, counted them as its stock, and only then read their tasks' sent files through the caches, one at a time. A cut in between left jobs that it would start and that could not run.

**Fix.** The ledger withholds a task that brings files until the relay has read them, and `tess_relay_stock_jobs` counts only what it would start. Eight tasks are read at once, so that one lost file does not hold up the rest. At first each round waited for the last, and a tester saw a slow task withhold a later one; rounds now overlap. Software over 64 MiB is not waited for, since such a task is stocked only where it has run. Tickets that a restarted relay reads from its disk are not withheld: its pilots may have the files though a cache has died.

**Test.** `TestAJobIsHandedOutOnlyOnceItsFilesAreInTheRegion`. The test that found the bug is unchanged. With a patched relay that reads two seconds late, it failed in the same way before the fix, and passed after it.

**Cost.** A job is ready for a cut a moment later.
