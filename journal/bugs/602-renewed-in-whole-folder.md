# A renewed secret showed in a folder that could not be rebuilt

**Found by** an independent model tester of the known limits; reopened by the fixes of 1162, 1163 and 1166.

**How it showed.** A running job read a token that was replaced in a mounted folder on another file system than `--dir`, or with over 1,000 entries or a mount point.

**Cause.** There a secret is only covered, and the kernel drops the cover of a file that is replaced.

**Fix.** A folder that holds only secrets is shown empty, on any device. For any other such folder the pilot refuses to start, with the cause, if a secret in it is a file that jobs may read or is yet to be made. That includes `--cvmfs` folders and Apptainer's.

**Still open.** In such a folder, a hidden folder that is itself replaced under a running job (so too `/etc/tess`); and a folder that becomes such after the start. Refusing those would stop `--dir` on a crowded scratch disk, and working pilots. Hiding by an overlay with whiteouts was tried and failed: it kept the secret hidden, but went on giving the old bytes of a renewed file in a subfolder, listed a new file that could not be opened, and could not be mounted over a folder that holds a mount. Those are wrong results.

**Test.** `TestASecretThatCannotBeKeptIsRefused`, `TestPermissionsThatKeepJobsOutAreHeeded`. `known-issues/602-hidden-folder-swapped.py` is expected to fail.

**Cost.** A pilot with such a layout, which 0.5.0 ran, must have its secret moved.
