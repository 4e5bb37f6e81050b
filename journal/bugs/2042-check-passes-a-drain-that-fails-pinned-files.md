# 2042: the check let an origin retire that pinned files needed

**Found by** an independent model tester of the operator's tools.

**How it showed.** A file had two names, and a later origin had only the counted one. The check passed the first origin's drain. After its removal the unread file's jobs failed.

**Cause.** The check compared path and size, and did not ask what a pinned file's first read asks.

**Fix.** For a pinned file that is unread, an origin stands in only if it has the file that was listed, or all its other names with the same size.

**Test.** `datasets.TestTheCheckHoldsADrainThatAPinnedFileWouldNotSurvive`, `datasets.TestTheCheckLetsAnOriginGoIfAnotherWasListedWithThePinnedFile`.

**Cost.** The check looks up those names too. As for any file, it compares their sizes and not their bytes.
