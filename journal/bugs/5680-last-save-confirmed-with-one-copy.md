# A large last save was confirmed with one copy, and a dead disk then hid the save before it

**Found by** an earlier tester's script for [3603](3603-dead-disk-of-saves.md), which passes on 0.8.0.

**How it showed.** A job saved 6 MB on notice. Just after its pilot had left, the disk with that save died, and its cache stayed up. Ten leases later the other cache was lost, and the job started from the beginning, twice in two runs.

**Causes.** There were two, and it took both.

- 5680, which was never released. Such a save [crosses the site's link once](../auto-save-planning.md), and its cache made the second copy only in its next round. That is up to a quarter of a lease later, or longer behind a slow handover to the stores. So a fault in that time cost an interval.
- 5681, which 0.8.0 has too. The other cache still had the save before, and sent a copy of it to the first. That one's index had the later save, on the dead disk, so it dropped the copy as outdone and answered that it had it. Repair counted that, and stopped.

**Fix.** The pilot asks the cache to make the second copy at once, and waits for it as long as for any second copy. The site's link still carries the save once, and its turn there has ended by then. A server refuses a save while a later one of that job is on a disk that ails, so the copy goes to another.

The cache could have made the copy before its first answer. But a notice that ran out meanwhile would then have left the pilot believing that nothing was stored.

**Tests.** `TestOnNoticeALargeSaveCrossesTheSitesLinkOnceAndStillHasTwoCopies` no longer waits for the copy. `TestALaterSaveOnADiskThatHasGoneDoesNotStandForACopy` and `TestALastSaveWhoseSecondCopyFailsGetsItLater` are new.

**Cost.** One more request for each large last save, and its job is handed back later by the time of one copy between caches. Not measured.
