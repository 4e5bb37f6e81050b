# A link that is swapped again and again fails jobs that never use it

**Found by** an independent model tester of the fixes.

**How it shows.** With `--dir` or the token inside a `--mount`, the site repointed `latest` there every 5 s and removed nothing. `sleep 12` began anew at each swap, and failed with that cause after 20 attempts.

**Cause.** The fix of 2082 spoils a run at the swap, though the old folder is whole.

**At first.** No fix was built. To wait until the old folder has gone would commit a run that ends while it is half removed, and a wrong result is worse than lost time. With `--dir` and secrets outside the mount it does not happen.

**Since.** Mounts are [shown whole](../mounts.md), and the code and tests named here went with the views that caused this.
