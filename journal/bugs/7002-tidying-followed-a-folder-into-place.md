# 7002: a late tidying deleted delivered files

**Found by** an independent model tester of the stores.

**How it showed.** A store was paused just before it tidied a failed task's folder, and woke while another staged the retried job. Over 100 of that job's 6,000 files went, after the stores had dropped their copies.

**Cause.** The tidying deleted through an open descriptor of the staged folder. The writer renamed that folder into place, and the deleting went on there.

**Fix.** Nothing is deleted under a name that a writer knows. A folder destination first renames each part. A WebDAV server may delete through descriptors too, so there the parts first move to `.tess-trash`, and so that a late `MOVE` finds nothing, a writer renames its own folder before it cleans up.
XRootD deletes file by file, each by its path, and needs neither.

**Tests.** `destination.TestTidyingNeverFollowsAFolderIntoItsPlace` and `TestNoServerIsAskedToDeleteAFolderThatAWriterMayMove`.

**Cost.** Two more requests to a WebDAV server for each manifest.
