# A resumed origin that had listed a file was never compared

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** It was drained and stopped during the file's first read. After its resumption, `get` still gave results from the other origin's damaged copy.

**Cause.** The fix of [4847](4847-resumed-origin-is-never-compared.md) took an origin that had listed a file for one that had had its say.

**Fix.** Every origin that was draining at a file's first read is compared once it is resumed.

**Test.** `TestAnOriginThatListedAFileAndMissedItsFirstReadIsComparedWhenResumed`.

**Cost.** The background pass reads one more record for some entries, and each new leader has those copies read again. Not measured.
