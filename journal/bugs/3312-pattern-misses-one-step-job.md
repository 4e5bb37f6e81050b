# 3312: `get 'step-*/hist'` skipped a job of one step

**Found by** an independent model tester of the clients.

**How it showed.** `get` fetched four of five steps' files, and said `complete: true`. `--with DATASET@V:GLOB` and `partial` missed steps likewise.

**Cause.** A job of one step has no `step-0/`. Only `--input-task --glob` allowed for that, and each other way out had its own matching.

**Fix.** `glob.Steps` is the one rule, for `get`, `partial`, `--glob`, `--with` and `--friend`. Always adding `step-0/` was rejected: in a task without steps, `*/hist` would then pick `hist` too.

**Test.** `e2e.TestEveryWayOutFindsEveryStep`.

**Cost.** With a pattern, `get` and `partial` first list the jobs until one has steps, and the leader reads a second input's dataset twice. Neither is measured.
