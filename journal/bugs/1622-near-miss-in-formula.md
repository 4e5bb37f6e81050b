# A near miss with a format or a sum reached every job as text

**Found by** an independent model tester of the fixes; the fix of 1425 was incomplete.

**How it showed.** `{job_id}` was refused, but `{job_id:04d}` and `{1000+jobid}` were taken, and all jobs committed with one seed.

**Cause.** A formula's names were matched exactly.

**Fix.** They are matched as a lone name is. In a title only slips for `job` and `slice` count, so `N_{jets+1}` stays text beside a label `jet`.

**What stays open.** `{seed:d}`, `{job=}`, `{1000+{job}}`, `{{job}:04d}` and `{' '.join(inputs)}` are still taken. No fix was tried: the first is also how a program's own f-string looks, and the others need a wider grammar, which no tester was left to try.

**Test.** `split.TestANearMissInAFormulaIsRefused`. `known-issues/1622-other-formulas-are-text.sh` is expected to fail.

**Cost.** A program's own `f"{len(jobs)}"` in the command now needs `--text`, as `{jobs}` did.
