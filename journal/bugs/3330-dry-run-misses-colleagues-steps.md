# 3330: A dry run missed the steps that a colleague had run

**Found by** an independent model tester of access.

**How it showed.** `--reuse --dry-run` counted none, and the submission one.

**Cause.** The dry run's task lacked the caller's groups.

**Fix.** It has them.

**Test.** `TestADryRunCountsAColleaguesSteps`

**Cost.** None.
