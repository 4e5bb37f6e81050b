# An output link with `..` to a folder was said to leave the job's directory

**Found by** an independent model tester of the clients.

**How it showed.** `ln -s ../runs/7 results/latest` failed the job after all its work.

**Cause.** The folder was listed by a path with `..`, which `io/fs` refuses.

**Fix.** The path is resolved first.

**Test.** `job.TestALinkUpToAFolderOfTheJobsIsReplacedByIt`.

**Cost.** None.
