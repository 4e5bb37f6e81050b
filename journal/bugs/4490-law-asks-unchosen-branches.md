# 4490: a law branch that was not chosen failed the workflow

**Found by** an independent model tester of the last mends.

**How it showed.** Its `output()` raised for lack of its input.

**Cause.** The fix of 4447 asked every branch for its outputs.

**Fix.** One that was not chosen and cannot answer is passed over.

**Test.** `test_a_branch_leaves_its_input_in_a_shared_folder_alone_and_needs_no_others_outputs`.

**Cost.** None.
