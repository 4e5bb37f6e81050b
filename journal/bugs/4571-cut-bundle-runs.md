# 4571: a bundle that was cut between two members ran without the rest

**Found by** an independent model tester, as a lead.

**How it showed.** A tar file that was sent through the API lacked its last files, and the job ran.

**Cause.** Go's reader takes the end of any member for the end of the archive.

**Fix.** A pilot fails the job unless the archive ends with its two empty blocks.

**Test.** `TestABundleThatIsCutBetweenTwoMembersIsRefused`.

**Cost.** A writer that leaves those blocks out is refused.
