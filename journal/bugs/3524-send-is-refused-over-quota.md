# Over quota, a task with `--send` is refused, and not held

**Found by** a model's check of users' records against the promises. **Open.**

**How it showed.** A user who is over quota submits with `--send`. The command fails and names the quota, where a task that sends nothing is held.

**Cause.** The files must be stored before the task exists, and they count against the quota.

**Fix.** None was built. To hold the task, the grid must take its files, so a quota would no longer bound what a user stores. The first releases let small uploads pass, in any number. A bounded allowance needs a second account for each user and group, and would still refuse a larger task. The refusal comes before anything is acknowledged, and says what to do.

**Test.** `TestATaskThatSendsFilesIsHeldOverQuota` is expected to fail.

**Cost.** None.
