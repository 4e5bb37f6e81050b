# 4806: a law branch lacks a workflow's input that it reads by another way

**Found by** an independent model tester of the clients.

**How it showed.** Every branch failed if the code read `List.req(self).output()`, where `workflow_requires()` names that task.

**Cause.** A workflow's own inputs go with its branches only if the code calls `input()` or names `workflow_input`.

**Fix.** None. Sending them always would give each branch the outputs of all branches of an earlier workflow, and fail ordinary chains at 1 GiB. The failure is loud.

**Test.** `test_a_branch_may_read_what_its_workflow_requires_by_any_way` is expected to fail.

**Cost.** None.
