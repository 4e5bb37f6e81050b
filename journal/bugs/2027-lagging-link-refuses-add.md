# 2027: a link that lagged at a mirror refused its whole folder

**Found by** an independent model tester of the clients.

**How it showed.** Both origins had `v1` and `v2`, and `latest` led to one here and to the other there. The add was refused.

**Cause.** The fix of 1962 made one file of names that share an inode, even through a third name.

**Fix.** A symlink whose targets are all listed joins nothing. Nor does any other name, once its copies are seen to differ.

**Test.** `datasets.TestALinkThatLeadsToTwoFilesDoesNotMakeThemOne`, `datasets.TestASymlinkThatLagsNeedsNoComparison`.

**Cost.** None. The add is still refused if the link's targets have two sizes, since its name must mean one file.
