# 4127: a trial waited a minute for a pool of threads

**Found by** an independent model tester of the fixes.

**How it showed.** A map took 65 s for 1.6 s.

**Cause.** The [trials](2390-map-adds-constants.md) run in a fork, which lacks the threads.

**Fix.** A fork with no first answer after 10 s, and ten times the real call, ends, and the process makes no more trials. The result is still `Unchecked`.

**Test.** `test_a_trial_does_not_wait_long_for_a_lost_thread`.

**Cost.** Such a function still costs each process those 10 s.
