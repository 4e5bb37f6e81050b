# 5306: jobs of seconds were forecast to last hours

**Seen.** In a model tester's recorded check, the grid's typical length reached 13,000 s within 20 s, where jobs took seconds. Waits that scale with that length grew with it.

**Causes.** Both extrapolated from a sliver of a job, which is mostly its start.

- Shares go by bytes, so a piece with a tiny file had a share of 0.0002. Its 3.4 s counted as a whole job of 20,000 s, and the task's later small pieces were then ignored.
- A run's present step was taken for one of 10,000, though with `--entries` a program is handed many at once.

**The rule now.** A sample counts for the part of the job that it rests on, so a task's mean is its time over its work. Only finished steps give a pace.
Until a 64th of a job has been seen, the rest of that 64th is taken to be as expected. The exception for small pieces is gone.

**Checks.** `schedule/lengths_test.go` has four cases, which gave 1,485, 778, 139,315 and 1,620 s for jobs of 10, 10, 10 and 100 s.
No row of the quick scoreboard moved beyond its noise, on seeds 1 to 12.
On real processes, the same recorded check was run again for 20 s without faults. The typical length was mostly under 10 s, and never passed 134.
