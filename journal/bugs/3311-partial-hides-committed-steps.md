# 3311: `partial` put a committed job's steps one folder deeper

**Found by** an independent model tester of the clients.

**How it showed.** With `--keep-steps`, `early/steps/*/hist` had one of three finished steps, beside "Fetched 75%".

**Cause.** A committed job was one run, whose files kept their `step-K/`. A running job's steps were a run each.

**Fix.** A committed job that keeps its steps is laid out, and listed, as a run for each `step-K`. Its logs go with the first. Links beside the old layout were rejected, since a search of all depths would count each step twice.

**Test.** `e2e.TestEveryWayOutFindsEveryStep`.

**Cost.** `steps/*/step-*/NAME` no longer exists. A folder that 0.7.0 filled is fetched anew.
