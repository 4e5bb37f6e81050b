# 3320: with `--entries`, `--skip-failed 1` left out 20 ranges

**Found by** an independent model tester of the promises.

**How it showed.** Twenty of a file's 25 ranges failed. The task was done, and said that one step was left out.

**Cause.** With `--entries` the allowance counted files.

**Fix.** With `--entries-per-step`, each range that is left out counts. A job that fails for leaving out too many fails its task, and cannot come within the allowance by losing its whole file.

A file that is left out whole still counts once: an unreadable one has no ranges, and `--skip-failed 1` has always gone on past one bad file. Where tess sizes the ranges a file counts once too, since their number follows the clock. A first answer changed only the manual.

**Test.** `userapi.TestRangesThatAreLeftOutOrSampled`, `queue.TestEachRangeCountsUnlessItsWholeFileIsLeftOut`.

**Cost.** Two fields in the log, behind this release's gate, so tasks from before count as they did. A task with several bad ranges in one file needs a larger allowance.
