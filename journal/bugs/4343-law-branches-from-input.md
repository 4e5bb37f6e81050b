# 4343: a law workflow whose branches come from its input recursed for ever

**Found by** an independent model tester of the clients.

**How it showed.** `RecursionError` where `create_branch_map` calls `self.input()`, as in law's own example.

**Cause.** The workflow's requirements included its branches', so they needed the branch map. Behind that, the job lacked the workflow's inputs, and got a copy of the marker that law's decorators leave in a class.

**Fix.** Such a workflow asks for its branches' requirements when it runs, and its own inputs go with each branch. A class keeps a package's marker as the job's import made it.

**Test.** `test_branches_may_come_from_the_workflows_input`.

**Cost.** Those inputs count against each branch's 1 GiB.
