# A disk that was full for a moment gave a short output, or cost a try

**Found by** an independent model tester of the sites.

**How it showed.** 3,940,352 of 10,000,000 bytes were committed.

**Cause.** The disk was looked at only when a run ended.

**Fix.** It is looked at every 50 ms, or as often as its room could be filled at 10 GiB/s, down to 1 ms, inodes included, and a write is tried every second, which shows a quota. One finding spoils every run on the machine, live saves and the unpacking of images too.
Each sandbox's supervisor looks every 50 ms as well, since programs go on while the pilot is paused.

**Test.** `TestNothingIsKeptOfARunDuringWhichTheDiskWasFull`, `TestADiskIsWatchedMoreCloselyAsItFills`, `TestADiskThatFillsWhileThePilotDoesNotLookSpoilsARun`.

**Cost.** Runs that wrote nothing during the spell are lost too. A 16 KiB write for each step, and 20 `statfs` calls a second for each running program. Not measured.

**What it left.** A spell between two looks passes, and so does a quota's if it lasts under 1 s or the pilot is paused throughout. Looking more often was tried: it catches the spell of 12 ms that first showed this, and only narrows the gap.

**Why no look can close it.** A write that fails changes nothing on the disk, so the files are those of a program that chose not to write. Only the call's result differs, and the kernel gives that to the caller alone.
A seccomp filter runs before the call. To see results takes `ptrace` on every write, which would bar the job's own debuggers, and which many sites forbid. Room cannot be reserved for files that do not exist yet, except by a file system for each job, which needs root.

**Since 0.7.** [Jobs are now traced](../tracing.md), so the failed write itself is seen (`TestAWriteThatFailsBetweenAnyTwoLooksSpoilsARun`). The polling, and its gap, are left for runs that cannot be.

The cost of tracing, about 25 µs for each read or write, is stated among the manual's limits. It is the price of seeing failed writes, and no fault.
