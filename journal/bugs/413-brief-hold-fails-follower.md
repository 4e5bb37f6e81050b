# A short hold failed the task that followed

**Found by** an independent model tester of plain use.

**How it showed.** A hold of 10 s, which spanned the moment at which the follower had waited for `max_wait`, failed it.

**Cause.** The sweep counted from the submission, and asked only whether the task was held now.

**Fix.** A sweep with the gated `times_holds` notes since when each waiting task has been held, and counts from that. A gap between two holds that no
sweep sees, a minute at most, is not noticed.

**Test.** `TestAChainedTaskFailsOnlyAfterAHoldOfMaxWait`.

**Cost.** A gated field. Each sweep, once a minute, reads the status of every awaited task. Not measured.
