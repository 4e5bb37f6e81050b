# 6504 and 6505: a task whose jobs each required their own tag stopped the leader

**Found by** an independent model tester of 0.9.0. **No longer shown**, as a side effect of [the three rules](../three-rules.md).

**How it showed.** One task of 200,000 such jobs stopped every start and commit for over a minute if there was a factory (6504), and otherwise kept new tasks from starting for a time in the square of its size (6505).

**Cause.** All those jobs entered the scheduler's window, each as a class of its own, and the classes were searched one by one.

**What ended it.** The window is now bounded, and jobs that no pilot suits wait outside it. In the tester's two scripts another user's job then waited 1 s and 0.15 s.

**What is left.** Nobody aimed a change at these, and neither has a test of its own.
