# A bad machine runs trial ranges to the end of a job

**Found by** an independent model tester of the fixes.

**How it showed.** With `--entries` and `--skip-failed`, a job of seconds is not done in 45 s. The bad machine runs the program for one entry at a time. It came with the fix of 708.

**Cause.** Ranges grow only after a success. Without one, a machine takes up to 256 ranges or so for each file.

**Attempt, undone.** Ranges doubled as they failed. Only a range's first step has to be confirmed, so a bad machine left out 70 entries of 100 for one bad one (1641).
On a sound machine, a file whose first entries were bad failed its job (1642).

**Fix.** Ranges stay as they were. When one fails on a machine that has done none of the task, the pilot runs two samples from further into the file, and keeps nothing of them. If both fail, it hands the job to another machine and leaves nothing out.
The file may be to blame, so this stops once the job has failed eight times elsewhere.

**Test.** `TestAMachineOnWhichNoEntryWorksHandsTheJobOnAfterAFewRuns`, `TestSamplesChangeNothingOfWhatASoundMachineLeavesOut`.

**Cost.** Up to two runs in vain for each attempt. A wholly bad file can cost up to 16 moves among machines that are new to its task, of three runs each. The bad machine makes 3 runs where it made 200 or 400, and the tester's script passed three times of three.

**Limit.** A job with `--checkpoint` is not sampled, and a bad machine still gets one visit for each piece or bad range.
