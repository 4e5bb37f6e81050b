# 4286: a law branch ran without luigi's START handlers

**Found by** an independent model tester of the clients.

**How it showed.** A scale that a handler sets was 1 for 5. With `--branches`, the branch map in a job had every branch.

**Cause.** A job called `run()` directly, on a branch made from its own parameters, which lack `branches`.

**Fix.** It triggers the event. The branch map stays whole, as in 0.7.0: cutting it [gave wrong results](4445-law-branch-sees-a-cut-map.md).

**Test.** `test_a_branch_is_started_by_its_handlers_and_knows_all_branches`, beside a local run.

**Cost.** None. Handlers of other events run only for the workflow, at home.
