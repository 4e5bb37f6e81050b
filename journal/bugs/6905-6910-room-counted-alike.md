# 6905 and 6910: the planner and the cache counted room differently

**Found by** an independent model tester. Jobs that took 85% of a cache of four disks waited without end (6905). A job of 1,000 tiny files was fetched again and again, and one of 1,500 was never fetched (6910).

**Causes.** A file's disk was chosen by the room at that moment, so files that were opened together overbooked one disk. And a file stays with the disk that has any of it.
So with eight of a job's files on a disk for seven and a half, each fetch pushed out half of another, while a second disk had room. The link stood idle once the planner would pay for no more refetches.
The planner charged a file its average overhead of 2 KiB, where a cache spends up to a page and its entries. Its test of whether a job overflows left even that out.

**Fix.** An ordered file books its room when its disk is chosen, until it is stored or closed. An awaited file that must lose a segment leaves whole, so it is placed anew. The planner charges the most that a file can cost, 4.5 KiB, in both places.

Booking alone was not enough. The script passed once, and then stalled in 7 runs of 13, which listing the disks explained. With both rules it passed 13 of 13, at 1.00 to 1.02 times the bytes.
Eight more runs, made at once while the machine's load rose to 636, all went 25 s without a commit. In the three that were looked at, no disk had more than seven files of one job. They were not traced further.

**Tests.** `TestFilesThatAreOpenedTogetherOverbookNoDisk`, `TestAnAwaitedFileLeavesOneOfSeveralDisksWhole` and `TestAJobOfMoreTinyFilesThanACacheHasPagesForIsNotStaged`.

**Cost.** A cache of several disks may fetch all of an awaited file again, where it lost only a segment. One lock chooses the disks of a cache's files. The planner leaves about 2 KiB unused for each file. It still counts a cache's disks as one sum, so the gaps that whole files leave on each are not in its account.
