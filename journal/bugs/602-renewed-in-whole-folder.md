# A renewed secret showed in a folder that could not be rebuilt

**Found by** an independent model tester of the known limits; reopened by the fixes of 1162, 1163 and 1166.

**How it showed.** A running job read a token that was replaced in a mounted folder on another file system than `--dir`, or with over 1,000 entries or a mount point.

**Cause.** There a secret is only covered, and the kernel drops the cover of a file that is replaced.

**Fix.** A folder that holds only secrets is shown empty, on any device. For any other such folder the pilot refuses to start, with the cause, if a secret in it is a file that jobs may read or is yet to be made. That includes `--cvmfs` folders and Apptainer's. The check is repeated for each sandbox, and a folder that has kept a secret may grow tenfold. Folders that hold mount points are rebuilt, and `/etc` is on any device.

**Left open at first.** In such a folder, a hidden folder that is itself replaced under a running job, and a factory's or system path that is made there later. Refusing those would stop `--hide` in a home on NFS or on a crowded scratch disk. Hiding by an overlay with whiteouts was tried and failed: it kept the secret hidden, but went on giving the old bytes of a renewed file in a subfolder, listed a new file that could not be opened, and could not be mounted over a folder that holds a mount. Those are wrong results.

**Test.** `TestASecretThatCannotBeKeptIsRefused`, `TestPermissionsThatKeepJobsOutAreHeeded`, `TestAFolderThatChangesAfterTheStartStillKeepsItsSecret`, `TestTheSettingsFolderKeepsItsSecretsOnAnyDisk`.

**Cost.** A pilot with such a layout, which 0.5.0 ran, must have its secret moved. Where `/etc/tess` exists or is named, each sandbox takes a mount for each entry of `/etc`, and a running job keeps the files that it had there. Not measured.

**Since.** Mounts are [shown whole](../mounts.md), and the code and tests named here went with the views that caused this.
