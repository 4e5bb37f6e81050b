# 7101, 7102 and 7106: the view of a copy ended pilots, let `cp` take zeros, and overfilled disks

**Found by** an independent model tester of the command line.

**How they showed.** Under `--entries`, a later range that ran `wc -c` or `cat` on its input panicked three pilots in six seconds (7101). One that ran `cp` committed a yield of
6,000.25 for 1 (7102). A job over a file of 340 MB failed 15 attempts on a disk of 600 MB (7106).

**Causes.** All three came with [the view](../copied-trees.md). The tracer told where a read ended, and a read of the last byte ended in no trap, so a list of names was empty.
`cp` asks where a file's holes are and skips them, so neither the tracer nor the kernel's cache saw it take the traps. And the view lay beside the copy, in room that nobody had planned.

**The rule.** A view is given only where the pilot answers each read, or the tracer accounts for it.

- The tracer already lists every way in which a program gets an input's bytes, since it holds them to their sums. The view had heeded only one of them. Now word of a hole counts as
  reading it. A way that the tracer cannot follow, such as a map or io_uring, fails the run unless the kernel's cache would show it.
- The cache no longer stands in for the tracer. It misses skipped holes, clones, `O_DIRECT` and pages that have been dropped. An untraced program gets its inputs through FUSE instead, and with no FUSE its later ranges are refused.
- The view takes the copy's place. It is made from the copy if the machine has room for both. Otherwise the copy goes first, and the view is fetched.
- A panic fails its attempt, costs a try, and is never a reason to leave a file out. That covers the attempt's own goroutine, its watcher, its fetches, its streamed reads and the sending of its saves.
  It does not cover the rest of the servers that attempts share.

**Other ways that were weighed.** None of these was built.

| Way | Why not |
|---|---|
| Serve every view through FUSE, and delete the view of a copy | A machine with no FUSE could not run a later range of any NanoAOD file. A sandbox with a mount also has no starter. |
| Give the true file, and watch the objects' bytes | Readers fetch ahead over them, and a map shows nothing. A read that is missed is then counted for each range, as in 4816. |
| Give the true file, and run it as one range | Pieces, resumed jobs, samples and `--entries-per-step` all start in the middle. |
| Write real bytes in place of the hole | That is up to 640 MiB for each view. |
| Plan room for two copies | Jobs that fit today would wait for a larger machine, also over files that have no view. |

**Tests.** `job.TestALaterRangeThatCopiesItsWholeFileFails` (five programs, on disk, in memory and untraced), `job.TestAViewTakesThePlaceOfItsCopy` and `job.TestAPanicFailsOnlyItsAttempt`.

**Cost.** An untraced task with `--entries` streams its inputs from its site's cache, unless it has `--also-read '*'`. On a machine with neither tracing nor FUSE, sound later ranges of a file with other objects need
`--stream` or `--also-read '*'`, on any disk. A machine that is short of room fetches such a file twice.

**Later.** [Only views are now read through FUSE](8335-8336-8338-views-of-untraced-ranges.md), and a machine that lacks it costs no try.
