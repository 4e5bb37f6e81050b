# A near miss with a format or a sum reached every job as text

**Found by** an independent model tester of the fixes; the fix of 1425 was incomplete.

**How it showed.** `{job_id}` was refused, but `{job_id:04d}` and `{1000+jobid}` were taken, and all jobs committed with one seed.

**Cause.** A formula's names were matched exactly.

**Fix.** They are matched as a lone name is. In a title only slips for `job` and `slice` count, so `N_{jets+1}` stays text beside a label `jet`.

`{job=}` and calls are formulas too. A format of an unknown name, as `{seed:d}`, and placeholders inside further braces, as `{1000+{job}}`, are refused where they stand as a plain argument.
Inside a program's code they are left, since its own f-string makes use of them.

**Test.** `split.TestANearMissInAFormulaIsRefused`, `split.TestBracesThatMayBeAFormulaAreRefusedAndThoseOfTeXAreNot`.

**Cost.** A program's own `f"{len(jobs)}"` in the command now needs `--text`, as `{jobs}` did. So does its own pattern `out_{i:04d}.root`, as `out_{i}.root` did.
