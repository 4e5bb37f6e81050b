# A word with two lists mispaired its files

**Found by** an independent model tester of the clients, by reading.

**How it showed.** `--pair={inputs},{nn}` was repeated for each item of one list, and had all of the other each time.

**Cause.** Only a word's first list was taken item by item.

**Fix.** Inputs and their friends are taken side by side. The files of `--with` are not, since they match the inputs in number only by chance.

**Test.** `TestTwoListsInAWordAreTakenSideBySide`.

**Cost.** None.
