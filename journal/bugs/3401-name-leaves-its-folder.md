# An output's name led out of its folder on S3

**Found by** two independent model testers, of access and of remote storage.

**How it showed.** A job wrote `..\..\..\bob\skim\1\sum.txt`. SeaweedFS reads a backslash as a slash, so another user's finished delivery gained a file, and `wait` exited 0.

**Cause.** Each kind of destination checked names for itself, and S3 had no check.

**Fix.** `Folder.checkPath` stands before every read, write and tidying, and each kind must say what else it would misread. For every server it refuses a name that has a `..` once backslashes are slashes and escapes are undone, however often.
S3 also takes no new name with a backslash, and none past its limit of 1,024 bytes, which used to be tried for ever.

One rule for all kinds was rejected. A plain folder takes such names exactly, and an only copy may already lie under one. For that reason S3 still reads a name with a harmless backslash.

**Test.** `destination.TestNoServerIsSentANameThatCouldLeaveItsFolder` and `TestOrdinaryOddNamesStillPass`. `conforms` tries odd names on real S3, WebDAV and XRootD servers.

**Cost.** A delivery to S3 stops, with the name, at an output that has a backslash.
