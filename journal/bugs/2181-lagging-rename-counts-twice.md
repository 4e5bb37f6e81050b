# 2181: a folder that was renamed ahead of its mirror counted twice

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** `latest` led to `v1-final` here and to `v1` at the mirror, with equal bytes. The dataset had both, so each event was counted twice.

**Cause.** Since the fix of 2027, a symlink whose targets were all listed joined nothing.

**Fix.** That holds only if one origin has all the targets. Otherwise the link's copies are compared, and if they are equal the targets are one file.

**Test.** `datasets.TestAFileThatIsRenamedAheadOfItsMirrorCountsOnceThroughItsSymlink`.

**Cost.** Such an add is refused if the comparison takes over 10 s. With no link between them, two names are still two files.
