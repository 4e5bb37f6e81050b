# 7112 and 7113: a sample moved with `{seed}`, and ran empty files at entry 0

**Found by** an independent model tester of the command line.

**How they showed.** With `{seed}`, 200 of a sample's 10,000 entries were others (7112). A sample had the sum of weights of its one empty file, and of no other (7113).

**Causes.** A file's ranges were rounded to its number of seeds, and the stretches began at the rounded places. An empty file is run once so that it has outputs, and nothing told that from a sample of it.

**Fixes.** Seeds now cut each stretch by itself, as `--entries-per-step` does. The leader marks new tasks for that, so a running one keeps its ranges. A sample of less than 100% runs no empty file, and never rounds a tiny file up to all of it.

**Tests.** `entries.TestASampleIsTheSameWithSeeds` and `TestASampleOfNoEntryGivesNoEmptyRange`.

**Cost.** Such a task gets at least as many seeds for each file as stretches, which are at most 8. It [waits for a pilot](8330-8331-8332-ranges-on-older-pilots.md) of a later release than 0.9.
