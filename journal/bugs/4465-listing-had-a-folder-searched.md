# `ls -l` had a pilot read a site's whole folder

**Found by** an independent model tester of the fixes.

**How it showed.** With `--reuse`, a task of 0.5 s took 28 s.

**Cause.** The fix of 2531 searched every name that a run had looked up.

**Fix.** The tracer tells which were opened or run, and only those are searched.

**Test.** `TestASitesProgramIsToldItsJobsNumberWithReuse`.

**Cost.** None.
