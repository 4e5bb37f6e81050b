# 4286: a law branch ran without luigi's START handlers, and saw all branches

**Found by** an independent model tester of the clients.

**How it showed.** A scale that a handler sets was 1 for 5. With `--branches`, the branch map in a job had every branch.

**Cause.** A job called `run()` directly, on a branch made from its own parameters, which lack `branches`.

**Fix.** It gives the branch a workflow with the parameters from home, and triggers the event.

**Test.** `test_a_branch_is_started_by_its_handlers_and_knows_the_chosen_branches`, beside a local run.

**Cost.** None. Handlers of other events run only for the workflow, at home.
