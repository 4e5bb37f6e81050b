# A damaged log or sent file, or a briefly bad input, was committed

**Found by** an independent model tester of the caches and of the manual's limits.

**How it showed.** A pilot's device damaged a job's log, or its copy of a sent file, or gave wrong bytes of an input once and right ones afterwards. The job committed each time.

**Cause.** Logs and sent files had no sums. An input is read again after the run, which shows only what the device gives then.

**Fix.** Logs and sent files now have sums, which are checked before a run's work is taken.

The briefly bad input is open. It needs the bad page to leave the kernel's cache and the device to recover before the pilot reads it. To rule that out, the pilot would have to lock every input in memory, which it has no right to, or to serve every read itself. `--stream=file` does the latter, but not every machine has FUSE. I built neither.

**The attempt that failed.** After a run, the pilot asked the kernel with `mincore` whether any page of an input had left its cache, and discarded the run if so. The case then ran twice and committed the right bytes. But a run whose pages were dropped with no damage was discarded too, and that is every run whose inputs are larger than the machine's free memory. Such a job would never commit, so I took the rule out. What is left to try is to repeat such a run through FUSE, where the machine has it.

**Test.** `TestALogThatRotsIsNotKept` and `TestACopyThatRotsUnderAProgramSpoilsItsRun`. `TestAnInputThatIsBadOnlyWhileItIsRead` is expected to fail.

**Cost.** Logs are summed as they are printed. Speed is not measured.
