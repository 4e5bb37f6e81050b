# 3325: seeds could repeat between tasks with `--entries`, and after 900 million

**Found by** a model reviewer of the journal.

**How it showed.** By calculation: two tasks of 100,000 ranges each share about 11 seeds.

**Cause.** Each task with `--entries` had a key of its own, since it takes 10,000 numbers for each file.

**Fix.** Such tasks now take their `{seed}`s in turn from a second counter. Using the first was rejected: 90,000 files would use up the numbers that keep generators' events distinct. So was starting again under the same key, since files' first ranges would then repeat every time.

**Still open.** Seeds repeat by chance once a counter has run out, and between the two counters. No fix is possible for the first: Pythia takes only 900 million seeds, so a grid could only refuse all further work with `{seed}`.

**Test.** `queue.TestTasksThatGoByEntriesShareNoSeedsAndSpareTheOthers`. `TestSeedsAfterTheGridHasRunOutOfThem` is expected to fail.

**Cost.** Two fields in the log, behind this release's gate.

**Between the counters.** Both now use one key, and tasks with `--entries` count down from the top, so no seed repeats until they meet (`TestTasksWithAndWithoutEntriesShareNoSeeds`). That takes 900 million in all, at 10,000 for each file.

**After they meet.** An independent model tester read that plain tasks then go on into the numbers that tasks with `--entries` have set aside. That is so, and `docs/reference/limits.md` says it.
To move plain tasks to a new key would share as many seeds on average with those tasks, and would also have generators repeat each other's, so it was not done.

**Ended in 0.9** for `{seed}`. "No fix is possible" was wrong, since only one user's seeds need differ: see [seeds](../seeds.md).
