# Empty folders beside a pilot's `--dir` slowed every job

**Found by** an independent model tester of the fixes.

**How it showed.** With 950 of them in a mount, 30 jobs of `true` took 19 to 54 s.

**Cause.** For each one the table of mounts was read, and the whole plan was indexed and copied.

**Fix.** A folder that has nothing to show needs neither.

**Test.** `TestPlanningGrowsInStepWithEmptyFolders`.

**Cost.** Those jobs take 4.8 s on a busy machine, against 2.3 s with a file in each folder, and 0.4 s in 0.5.0, which hid nothing there.
