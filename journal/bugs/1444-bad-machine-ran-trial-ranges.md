# A bad machine ran trial ranges to the end of a job

**Found by** an independent model tester of the fixes.

**How it showed.** With `--entries` and `--skip-failed`, a job of seconds was not done in 45 s. The bad machine ran the program for one entry at a time. It came with the fix of 708.

**Cause.** Ranges grow only after a success. Without one, a machine took up to 256 ranges or so for each file, both to find the end of a row of failures and to leave out a row that another had confirmed.

**Fix.** Until a range of the task has succeeded on a machine, each is as long as all that it has passed over. Counting within an attempt was not enough, since the slow job was cut into pieces. Each file still starts with a trial range. That makes about nine ranges for the first file, and two for each other.

**Test.** `TestAMachineOnWhichNothingWorksRunsFewRanges`, `TestTheFileAfterABadOneStartsWithATrialRange`.

**Cost.** Where a sound machine's first ranges all fail, the next may outlast `--save-every`, and if it fails too, leaves out more entries than a trial range would. With `--entries-per-step` a bad machine still runs each of the user's steps.
