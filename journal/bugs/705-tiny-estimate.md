# An absurd estimate stopped staging for everybody

**Found by** an independent model tester of the guards between users.

**How it showed.** After a task with estimates of 1e-40 s and 60 years, no other user's input was fetched.

**Cause.** Their ratio overflowed a float32, and the NaN stayed in the planner's running sums.

**Fix.** The forecast takes every estimate and length to lie between 10 ms and three years.

**Test.** `TestAbsurdEstimatesLeaveTheSumsFinite`.

**Cost.** None.
