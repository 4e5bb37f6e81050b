# 4664: a law branch's link came back as a folder that lacked files

**Found by** an independent model tester of the operator's tools and connectors.

**How it showed.** A link to a folder of which the job had one file became a copy with only that file. As a lead had it, `latest -> run1` in an old output also became a copy, which the branch could not replace.

**Cause.** Every link was followed, both ways.

**Fix.** A link that stays within its target travels as a link. So does a new one to a folder that the job has only in part.

**Test.** `test_a_branch_has_all_its_inputs_and_its_links_stay_links`, beside a local run.

**Cost.** None.
