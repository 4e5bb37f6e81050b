# 8335, 8336 and 8338: untraced ranges needed FUSE and were slow, and a map can still hide a read

**Found by** an independent model tester, before the [fix of 7102](7101-7102-7106-the-view-of-a-copy.md) was released.

**How they showed.** With `--entries` and `TESS_TRACE=0`, a sound job used up its tries on a machine with no FUSE (8336). With FUSE, 20,000 scattered reads took 8.1 s in place of 0.05 s, even of a file with nothing to hide (8338).
A traced range that copied its input through a map, and had the kernel drop those pages, committed a yield of 4,000.5 for 1 (8335).

**Causes.** That fix streamed every input of an untraced task through FUSE, and blamed the job where there was none. For a map it takes the kernel's cache as proof, and the cache forgets.

**The rule.** Only a view is watched, by whatever the machine has.

- An untraced program gets copies, as any other does. Only its views lie in the mount, and the pilot answers their reads from the copies.
- With no FUSE, a range that has a view is traced, whatever its task says. A program that stays up starts again for that.
- A machine that can do neither ends the attempt as [a site's bar](../what-counts-as-a-bar.md) does, at no cost of a try. So does one whose disk would not show a map, or that cannot trace a program's debugger.

| The 20,000 reads, untraced | Before | After | Traced |
|---|---|---|---|
| A first range, or a file with nothing to hide | 8.1 s | 0.07 s | 0.7 s |
| A later range with a view | Not measured; it took the same path | 1.3 s | 0.9 s |

Each was measured once, on a busy machine.

**Other ways that were weighed.** None of these was built.

| Way | Why not |
|---|---|
| Have untraced ranges wait for a pilot with FUSE | The leader does not know which files have other objects. On a grid with no FUSE, tasks that need no view would wait for ever. |
| Trace every range with a view, and use no FUSE | A program under LeakSanitizer could not run anywhere. |
| For 8335, have the tracer watch `fadvise` | The kernel also drops pages by itself. |
| For 8335, keep one page of the gap in the cache as a witness | Its fate says little of other pages', and its loss would fail sound jobs. |
| For 8335, run a range that has mapped its view again, through FUSE | That would be sound. But a sandbox gets its mount when it is built, and one with a mount has no starter. |

**Tests.** `job.TestAnUntracedRangeIsWatchedOnlyIfItHasAView`, `job.TestALaterRangeDoesNotRunWhereNothingWouldSeeItsReads`, and the untraced cases of the other tests of views, which no longer need FUSE.

**The later fix of 8335** takes two of those ways together. The tracer turns `POSIX_FADV_DONTNEED` on a view into advice that does nothing, and `cachestat` tells of pages that the kernel has dropped by itself.
`job.TestALaterRangeThatCopiesItsFileThroughAMapFailsThoughThePagesAreDropped` has both.

**Still open.** 8335 before Linux 6.5, which lacks `cachestat`, or if root drops the caches, or the kernel also forgets what it has dropped. On a grid whose machines all lack both tracing and FUSE, later ranges of a file with other objects still fail, with the cause (8336). An untraced range with a view is slower than a traced one (8338). The last two have a script in `known-issues/`.
