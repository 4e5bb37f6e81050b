# 4572: a listed job ran `{inputs}` over nothing

**Found by** an independent model tester, as a lead.

**How it showed.** A job with `inputs: []`, as from a pattern that matched nothing, committed an empty result.

**Cause.** Only `{input}` was checked for each job.

**Fix.** Such a task is refused.

**Test.** A row of `TestRefusalsNameTheirCause`.

**Cost.** A list that means this must have `{inputs}` in the other jobs' `args`.
