# 8439: an Executor waited for ever for its check

**Found by** the model that tested law's fixes, when one of 40 runs hung. It came with the verdict's fork, and was never released.

**How it showed.** `law run` never ended, though its jobs had. The fork that compares answers was waiting for a lock in Python's `sysconfig`.

**Cause.** The Executor's thread was running its first command, which loads `sysconfig` under that lock, when the next call made its fork. No thread of the fork could release it.

**Fix.** The session finishes that load before it forks.

**Test.** `test_a_call_may_be_submitted_while_the_first_command_loads_sysconfig`.

**What it misses.** Only the user's function has a time limit in that fork. Any other lock that tess's own code there finds held would hang it in the same way.

The next tester found the same with `tempfile`'s lock (8574), which is now taken before the fork too. The kind stays open, since the wait for the fork has no limit.
