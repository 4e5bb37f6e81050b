# 4491: a law branch wrote its input back over the user's edit

**Found by** an independent model tester of the last mends.

**How it showed.** An input in a shared output folder had its old text again.

**Cause.** All that lay in such a folder in the job came back as output.

**Fix.** What was sent into it stays behind, unless the job has changed it.

**Test.** `test_a_branch_leaves_its_input_in_a_shared_folder_alone_and_needs_no_others_outputs`.

**Cost.** None.
