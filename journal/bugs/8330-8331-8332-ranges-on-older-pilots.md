# 8330, 8331 and 8332: the new rules for ranges met pilots of 0.9, and tasks with few seeds

**Found by** an independent model tester, before those rules were released.

**How they showed.** A pilot of 0.9.0 failed every sample with `{seed}` (8330). What such a pilot had run with a short friend was reused after it had gone (8332). A sample with four seeds for each file failed on any pilot (8331).

**Causes.** The leader gave tasks the new rules, and asked for no pilot that knows them. And each of a sample's stretches now takes a seed.

**Fixes.** Pilots have a new tag, `api.ComparedTag`. A task asks for it if seeds cut its sample, or if it has `--reuse` with ranges or friends. The leader raises too few seeds to the number of stretches.

**Test.** `userapi.TestRangesWaitForPilotsThatCanRunThem`.

**Cost.** During the upgrade such tasks wait for a new pilot.

**What it misses.** Other tasks with ranges or friends still run on pilots of 0.9, by that release's rules.
