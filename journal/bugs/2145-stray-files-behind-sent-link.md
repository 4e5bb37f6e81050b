# Whatever lay behind a sent link became an output

**Found by** an independent model tester of the fixes.

**How it showed.** `__pycache__` in a linked source folder failed a merge, and a link out of it failed the job.

**Cause.** The fix of 2022 was as strict there as in a named output.

**Fix.** What a task with no `--output` passes over is passed over there too. A link that the program makes there to a sent file is kept, where it had been dropped (2152).

**Test.** `job.TestWhatIsWrittenBehindASentLinkIsKeptOnce`.

**Cost.** None.
