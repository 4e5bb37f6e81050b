# A disk that was full for a moment gave a short output, or cost a try

**Found by** an independent model tester of the sites.

**How it showed.** 3,940,352 of 10,000,000 bytes were committed.

**Cause.** The disk was looked at only when a run ended.

**Fix.** It is looked at every 50 ms, inodes included, and a write is tried every second, which shows a quota. One finding spoils every run on the machine, live saves and the unpacking of images too.

**Test.** `TestNothingIsKeptOfARunDuringWhichTheDiskWasFull`.

**Cost.** Runs that wrote nothing during the spell are lost too. A 16 KiB write for each step. Not measured.

**Still open.** A spell of under 50 ms, or 1 s for a quota, may pass: the kernel tells only the process whose write failed.
