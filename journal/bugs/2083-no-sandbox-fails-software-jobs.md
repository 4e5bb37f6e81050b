# A pilot that builds no sandbox failed jobs with --software for good

**Found by** an independent model tester of the fixes.

**How it showed.** A `--mount` folder was away for 10 s. Of 20 jobs with `--software`, 6 failed and 14 were held.

**Cause.** The fix of 1985 laid any failure of the supervisor to a job's software, if it had any.

**Fix.** The pilot then builds the same sandbox without the software. If that fails too, the fault is the machine's.

**Test.** `TestSoftwareIsBlamedOnlyIfASandboxCanBeBuiltWithoutIt`.

**Cost.** One more sandbox after each such failure.
