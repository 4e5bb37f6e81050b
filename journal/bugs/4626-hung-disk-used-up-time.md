# A hung disk used up a job's time

**Found by** an independent model tester of the core.

**How it showed.** A hang of 25 s failed a job of 6 s with `--time 20s --hard-time`.

**Cause.** The time counted as the job's own.

**Fix.** If the pilot's probe of its disk has stood still for a tenth of the limit, the machine is blamed.

**Test.** `TestAJobIsNotBlamedForTimeThatItsDiskHasLost`.

**Cost.** A job that really is too long runs again after such a hang.
