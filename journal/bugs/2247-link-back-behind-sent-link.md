# A link back, behind a sent link, failed the job as a loop

**Found by** an independent model tester of the fixes.

**How it showed.** With `--output ana/run` and `plots -> ../plots`, the program ran `ln -s ../run plots/from`.

**Cause.** Since the fix of 2223 the program's links there are followed.

**Fix.** One to a folder that it lies in, by either name, is passed over.

**Test.** `job.TestWhatIsWrittenBehindASentLinkIsKeptOnce`.

**Cost.** None.
