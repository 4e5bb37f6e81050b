# 1803: a changed global was not sent

**Found by** a model developer, in a review of the fixes of 1601 to 1609. An independent model tester's report on those was lost, and may have had it under another number.

**How it showed.** After `mine.SEEN.add(5)` the job counted run 5 all the same, if the function also called `np.seterr`.

**Cause.** The fix of 1605 took any global that such a function tests and adds to for its note of what it has declared.

**Fix.** The function must declare C++, and the test must guard that.

**Test.** `test_a_function_that_sets_something_has_the_callers_changes`.

**Cost.** None known.
