# A bad machine runs trial ranges to the end of a job

**Found by** an independent model tester of the fixes.

**How it shows.** With `--entries` and `--skip-failed`, a job of seconds is not done in 45 s. The bad machine runs the program for one entry at a time. It came with the fix of 708.

**Cause.** Ranges grow only after a success. Without one, a machine takes up to 256 ranges or so for each file.

**Attempt, undone.** Ranges doubled as they failed. Only a range's first step has to be confirmed, so a bad machine left out 70 entries of 100 for one bad one (1641).
On a sound machine, a file whose first entries were bad failed its job (1642). Long ranges could still serve to find a row's end, if each is halved before it is left out.

**Test.** Its script in `known-issues/`.
