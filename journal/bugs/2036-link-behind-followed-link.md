# A link inside a folder that was itself reached by a link became a copy

**Found by** an independent model tester of the clients.

**How it showed.** With `gen -> ../shared/gen`, every job read a copy of `randinit` and committed seed 0. So it did when a subfolder was named too.

**Cause.** The fix of 1921 gave up behind a followed link, and a later copy replaced an earlier link.

**Fix.** Each followed link starts a folder in which links are kept. Folders are added before what is named inside them.

**Test.** `client.TestALinkWithinASentFolderStaysALink`.

**Cost.** None.
