# `--skip-failed` left out a step after one failure

**Found by** an independent model tester of the promises.

**How it showed.** One pilot fitted a job. A bad step used up its tries, and a later step was left out for good after one passing error.

**Cause.** Tries are counted for the job. The pilot ran a failed step once more, and not at all if the program saved its own state.

**Fix.** A step is left out only after three failed runs of its own, of which one may have been on another machine. A program that saves goes back to its last save. The runs that are thrown away do not count against `--time`.

**Test.** `TestAStepRunsThreeTimesBeforeItIsLeftOut`.

**Cost.** A bad step runs up to twice more.
