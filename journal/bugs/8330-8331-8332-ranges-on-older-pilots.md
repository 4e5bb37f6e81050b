# 8330, 8331 and 8332: the new rules for ranges met pilots of 0.9, and tasks with few seeds

**Found by** an independent model tester, before those rules were released.

**How they showed.** A pilot of 0.9.0 failed every sample with `{seed}` (8330). What such a pilot had run with a short friend was reused after it had gone (8332). A sample with four seeds for each file failed on any pilot (8331).

**Causes.** The leader gave tasks the new rules, and asked for no pilot that knows them. And each of a sample's stretches now takes a seed.

**Fixes.** Pilots have a new tag, `api.ComparedTag`. Every new task with ranges or friends asks for it. The leader raises too few seeds to the number of stretches.

**Test.** `userapi.TestRangesWaitForPilotsThatCanRunThem`.

**Cost.** During the upgrade such tasks wait for a new pilot.

**What failed.** At first only seeded samples and tasks with `--reuse` asked for the tag. The others still ran on pilots of 0.9, which they could panic, or where they could commit wrong numbers.

**What it misses.** Tasks that were submitted to a leader of 0.9 still run on any pilot.
