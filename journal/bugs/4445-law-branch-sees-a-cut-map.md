# 4445: a repeated law branch saw a cut branch map

**Found by** an independent model tester of the fixes.

**How it showed.** A branch that makes `1000 // len(self.branch_map)` toys made 1,000 for 250.

**Cause.** The first fix of 4286 gave a job its workflow's `branches`, which tess itself cuts down for a required workflow.

**Fix.** That part is undone, so a job always has the whole map, even with `--branches`.

**Test.** `test_a_branch_is_started_by_its_handlers_and_knows_all_branches`.

**Cost.** With `--branches`, a local run has a shorter map than a job.
