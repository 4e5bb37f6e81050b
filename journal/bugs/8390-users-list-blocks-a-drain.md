# 8390: a user's list could block a drain for ever

**Found by** an independent model tester, in a check of the fix of [6102](6102-drain-passes-while-disk-is-away.md).

**How it showed.** A user added a list with sizes, and nothing read it. The drain of an origin with other files then advised `tess admin forget`, which answered that no dataset had a file there.

**Cause.** Since that fix, a drain waits for any origin that may have such a file. But `forget` passed over the paths that only a user's list had named.

**Fix.** `forget` takes every path in the catalogue.

**Test.** `datasets.TestAFileThatOnlyAUsersListNamesCanBeForgotten`.

**Cost.** None.
