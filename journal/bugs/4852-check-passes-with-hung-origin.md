# The check passed while an origin's folder or archive hung

**Found by** an independent model tester of the control plane.

**How it showed.** One of two origins had a hung `--dir`, or a hung archive that was a folder. Cold tasks and `dataset add --from` were slow, and the check said ok.

**Cause.** A mount that hangs gives no error. The origin reported only a read of the archive that had waited for 30 s, and callers turn to the other origin.

**Fix.** An origin asks the file systems of both folders for their size once a second, and reports one that has not answered for 30 s. An archive that is a server is still judged by the reads that wait for it.

**Test.** `TestAFolderIsReportedWhileItHangs`.

**Cost.** Two calls of `statfs` a second.
