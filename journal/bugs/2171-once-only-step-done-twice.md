# 2171: a once-only step was done twice

**Found by** an independent model tester of `tess.map`.

**How it showed.** 8,000 for 4,000, when one flag guarded `np.seterr` and `np.multiply(W, 2, out=W)`, and the function had been tried at home.

**Cause.** The fix of 2062 took any call of a package for one that a job may repeat.

**Fix.** A call that is given a variable is repeated only if its name is that of a setter or a loader. Otherwise the job fails by name.

**Test.** `test_a_step_that_may_change_a_sent_value_is_not_done_twice`.

**Cost.** Such a function is refused after a run at home, though to skip it might have been right.
