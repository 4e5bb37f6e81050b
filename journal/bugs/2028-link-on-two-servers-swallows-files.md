# 2028: a link on two data servers swallowed two different files

**Found by** an independent model tester of the clients.

**How it showed.** `f1` and `f2` had one size and lay on two XRootD servers, each with a link `latest` to its own. The dataset had only `latest`.

**Cause.** The name on the most servers counts, and its copies were taken to be equal.

**Fix.** If no one copy of that name has all the other names, its copies are compared. If they differ it is the link, and its targets count.

**Test.** `datasets.TestNamesAreOneFileOnlyThroughCopiesThatAreEqual`, `datasets.TestALinkThatLeadsToTwoFilesDoesNotMakeThemOne`.

**Cost.** A file with one link on one server and another on a second looks the same, so it is compared too, and refused if that takes over 10 s.
