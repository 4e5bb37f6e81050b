# A damaged log or sent file, or a briefly bad input, was committed

**Found by** an independent model tester of the caches and of the manual's limits.

**How it showed.** A pilot's device damaged a job's log, or its copy of a sent file, or gave wrong bytes of an input once and right ones afterwards. The job committed each time.

**Cause.** Logs and sent files had no sums. An input is read again after the run, which shows only what the device gives then.

**Fix.** Logs and sent files now have sums, which are checked before a run's work is taken.

For an input, the pilot keeps a sum of every 16 KiB. After each `read`, `pread`, `sendfile` or the like, and before the program goes on, the tracer reads the same blocks from the kernel's cache and compares them.
That needs no FUSE, and no second run. The program's own buffer is not used, since threads may share one, and a read seldom covers whole blocks.

**Still open.** No call shows a read through a memory map. Untraced runs, software, and reads that bypass the kernel's cache are checked only afterwards too.

**The attempt that failed.** After a run, the pilot asked the kernel with `mincore` whether any page of an input had left its cache, and discarded the run if so. The case then ran twice and committed the right bytes. But a run whose pages were dropped with no damage was discarded too, and that is every run whose inputs are larger than the machine's free memory. Such a job would never commit, so I took the rule out. To repeat such a run through FUSE was not built: `mincore` also misses a page that has left and been read again.

**Test.** `TestALogThatRotsIsNotKept` and `TestACopyThatRotsUnderAProgramSpoilsItsRun`. `TestAnInputThatIsBadOnlyWhileItIsRead`, whose part with a map is expected to fail.

**Cost.** Logs are summed as they are printed. Each input is read once more as it arrives. Reading a cached input of 300 MB took 0.23 s against 0.08 s in reads of 1 MiB, and 7.1 s against 4.2 s in reads of 8 KiB (medians of three, on a busy machine).
