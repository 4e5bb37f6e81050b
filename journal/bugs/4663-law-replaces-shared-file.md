# 4663: law branches replaced a file that they meant to add to

**Found by** an independent model tester of the operator's tools and connectors.

**How it showed.** Each branch appended a line to a file in a shared output folder. Only the last one's line was left, and the old lines were lost.

**Cause.** A shared folder is not sent, and whatever came back replaced what was at home.

**Fix.** A result that would replace a shared file which its job had not seen is held back. The branch runs again with that file, one at a time for each file. If it then writes the same bytes, the results of others that wrote those very bytes are taken.
Refusing was rejected, since a branch that runs again rightly overwrites its own old file there. Watching for opens that append would miss other programs, and a file that is read and written anew.

**Test.** `test_branches_may_add_to_a_file_of_their_shared_folder`, beside a local run.

**Cost.** Such branches run twice, the second time in turn. So do branches that overwrite one file, each with other bytes.
