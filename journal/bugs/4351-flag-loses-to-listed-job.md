# 4351: a listed job's own value wins over a flag, which is no bug

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With `env: {CUT: 25}` in each job, `--env CUT=30` gave 25.

**Cause.** A flag stands for the key at the file's top, which is a default for the jobs.

**Fix.** None. Task files that follow the manual rely on that, as with `--memory` and one larger job. The manual now says it.

**Test.** None was added.

**Cost.** None.
