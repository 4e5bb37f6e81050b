# Jobs that save asked for too little time, or too much

**Found by** independent model testers of the scheduler and of saving.

**How it showed** A job with steps was given again and again to pilots that ended before one step could, until it failed (7306). An `--auto-save` job never started if its `--time` was longer than pilots live (6806).

**Cause** Time was guessed only for jobs that cannot save, and lost attempts of the others taught nothing. `--auto-save` did not count as saving where the limit became a need.

**Fix** A job that saves only by steps asks for its longest step, or twice the longest run that saved nothing. An `--auto-save` job asks for its expected length until its task has stored an image. Both are guesses, so the pilots with most time left always fit.

**Test** `TestAJobOfStepsKeepsOffPilotsThatEndBeforeOneCan` and `TestAJobThatItsPilotSavesDoesNotNeedAllItsTimeOfOne`.

**Cost** Such a job may wait for a busy pilot that lasts, beside idle ones that do not. An `--auto-save` program that proves impossible to save may start on a pilot with less than its `--time`.
