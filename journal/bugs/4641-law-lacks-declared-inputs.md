# 4641: a law branch lacked some declared inputs

**Found by** an independent model tester of the clients.

**How it showed.** A branch failed on the output of a plain luigi task, or on `workflow_input()`. Its `on_success` never ran.

**Cause.** Targets were tested against law's subclass of luigi's. The workflow's inputs were sent only if the branch map read them.

**Fix.** All local targets count. The workflow's inputs are sent if a method of the task names `workflow_input`. A job calls `on_success`, and only logs its error, since it may want the caller's mail server.

**Test.** `test_a_branch_has_all_its_inputs_and_its_links_stay_links`, beside a local run.

**Cost.** Those inputs count against a branch's 1 GiB.
