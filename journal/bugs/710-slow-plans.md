# One user's slow submissions shut out all others

**Found by** an independent model tester of the guards.

**How it showed.** Sixteen submissions of 10M jobs kept another user from submitting, long after their sender had hung up.

**Cause.** One user could hold the whole budget for work, and a split never looked at its request's context.

**Fix.** A user gets a quarter of the budget, and a split ends with its request.

**Test.** `TestOneUsersSlowRequestsLeaveOthersRoomToWork`, `TestATaskIsNotSplitFurtherOnceItsSenderHasGone`.

**Cost.** One user's very large requests are planned fewer at a time. Four users together can still fill the budget while they stay connected.
