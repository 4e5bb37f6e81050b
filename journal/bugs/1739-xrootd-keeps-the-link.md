# 1739: on XRootD a dataset kept a link's name and dropped the file's

**Found by** an independent model tester of the clients.

**How it showed.** A folder had `run1`, `run2` and `latest -> run2`, and the dataset kept `latest`. The link moved to `run3` before the first read, and the task committed `run1` and `run3`.

**Cause.** XRootD's listings follow symlinks, so neither name was known to be one, and the first in order was kept. Hard links are alike in any archive.

**Fix.** A name that is chosen among equals is pinned: its entry keeps the listing's stamps, and the leader logs no first hash from a file with another inode. So a wrong choice fails the job and names the cause. To make that rare, the name with the most digits is chosen.

**Test.** `datasets.TestANameThatStandsForSeveralNeverGivesAnotherFile`, `catalog.TestAPinGoesByTheInodeWhereItIsKnown`.

**Cost.** One more stamp for each file on XRootD. If the chosen name is the link after all, and it moves, jobs fail though the file is there under another name. Reading it under that name would need every origin to find the file by its inode, at every read.
