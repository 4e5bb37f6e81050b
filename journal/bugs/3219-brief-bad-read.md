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

**A further attempt, in 0.9: FUSE.** Only something between the device and the kernel's cache can check what a map reads. I measured that on a busy machine (three runs each, in seconds).

| | From the disk | Through FUSE |
|---|---|---|
| A mapped input of 500 MiB, summed | 0.20 to 0.25 | 1.3 to 1.6 |
| 5,000 scattered bytes of that map | 0.01 to 0.02 | 1.9 to 2.1 |
| `import uproot` | 0.7 to 0.9 | 1.4 to 1.6 on a new mount, and 1.1 after that |
| `import ROOT` | 2.0 to 2.4 | 3.7 to 4.7, and 2.1 to 2.9 after that |

The inputs went through `--stream=file` on a real grid, so those figures include the way to a cache on the same machine. The software went through [a trial server](../software-through-fuse.patch) that sums each block.
For inputs that is six to a hundred times the time, which a program that maps its input is trying to avoid, so it stays the user's choice.
For software it is cheaper than I had guessed, and could replace reading all of it after each run. I did not build that: it needs one mount that outlives sandboxes, and a pilot that hangs would hang every job in a page fault.
It would also not end the bug, since a site need not allow FUSE.

Two other ways were looked at. fs-verity has the kernel check each page that it reads, but the site's kernel and file system must have it, and this machine's kernel does not, so I could not try it.
A mapping that the pilot leaves untouched shows whether any page has left memory and come back, which `mincore` misses (a model reviewer's trial). That proves a run sound when it is whole. When it is not, it has the flaw of the first attempt: an input larger than memory could never commit.

**With witnesses, later in 0.9.** [They were built](../checking-what-was-used.md), and a run whose witnesses were whole from its start is now sound by proof. `O_DIRECT` [is closed](5220-reads-past-the-cache.md) for traced runs.
Each entry of the software is also checked about a second after its first use, while a wrong page is still in memory, and not only hours later.
The bug is left for a page that comes wrong from the device and is evicted again before the next check, and a loop device still shows it. A broken witness cannot tell that from a page which only left.
To discard such runs would, I expect, discard most long ones on a machine that streams data through its memory; I did not measure how many. To lock the pages needs a limit that sites do not give.
