# 4127: a trial waited for a pool of threads, and left the result unchecked

**Found by** an independent model tester of the fixes.

**How it showed.** A map took 65 s for 1.6 s.

**Cause.** The [trials](2390-map-adds-constants.md) run in a fork, which lacks the threads.

**Fix.** If a fork ends, or has no first answer after 2 s and four times the real call, the job's trials move to a new Python, which starts its own threads. A first fix only shortened the wait to 10 s. Resetting the pools in the fork was rejected, since each library has its own.

**Test.** `test_a_function_that_keeps_threads_is_tried_in_a_new_process`, `test_a_trial_does_not_wait_long_for_a_lost_thread`.

**Cost.** Such a function costs each process those 2 s, and each trial its imports and `setup`, in time and in memory.
