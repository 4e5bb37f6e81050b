# A site's cache folder was taken for the account's scratch

**Found by** an independent model tester of the operator's tools.

**How it showed.** The account `ed` lost `CONDITIONS_CACHE_DIR=/x/shared/cond`, and the job committed a default.

**Cause.** The fix of 4476 matched the name anywhere in the value.

**Fix.** It matches whole words, and keeps a cache that holds files, unless that is temporary or hidden in the home.

**Test.** `TestOnlyAnAccountsOwnScratchIsLeftOutOfItsVariables`.

**Cost.** None.
