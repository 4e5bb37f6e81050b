# 1111: a retry with the submission's own files was refused

**Found by** an independent model tester of the fixes.

**How it showed.** `--send lib --send lib/u.sh` was refused as unclear in a retry.

**Cause.** The fix of 402 placed each path alone, and could not tell which of two equal files was meant.

**Fix.** A file whose folder is sent too is meant for its copy at the top. A refusal gives the advice for each name.

**Test.** `client.TestAFileResentBesideItsFolderReplacesItsCopyAtTheTop`.

**Cost.** None.
