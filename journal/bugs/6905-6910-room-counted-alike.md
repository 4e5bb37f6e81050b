# 6905 and 6910: the planner and the cache counted room differently

**Found by** an independent model tester. Jobs that took 85% of a cache of four disks waited without end (6905). A job of 1,000 tiny files was fetched again and again, and one of 1,500 was never fetched (6910).

**Causes.** A file's disk was chosen by the room at that moment, so files that were opened together overbooked one disk.
The planner charged a file its average overhead of 2 KiB, where a cache spends up to a page and its entries. Its test of whether a job overflows left even that out.

**Fix.** A file books its room when its disk is chosen, until it is stored or closed. The planner charges the most that a file can cost, 4.5 KiB, in both places.

**Tests.** `TestFilesThatAreOpenedTogetherOverbookNoDisk` and `TestAJobOfMoreTinyFilesThanACacheHasPagesForIsNotStaged`.

**Cost.** One lock chooses the disks of a cache's files. The planner leaves about 2 KiB unused for each file. It still counts a cache's disks as one sum, so the gaps that whole files leave on each are not in its account.
