# The scheduler forgot the rest of a job, or bound a piece twice

**Found by** independent model testers of the guards between users, and of steps and pieces.

**How it showed.** With a missing file or a `release`, steps stayed queued on an idle grid, or a pilot started and killed one attempt for ever.

**Cause.** A job was read from the log while a binding of some of its steps was on its way there. The scheduler compared only ids, so it dropped the whole offer or cut the same piece again.

**Fix.** One function leads from the log to the scheduler, and subtracts unlogged bindings. A refused binding offers the whole job again. A net goes round the open tasks and reads again any that was forgotten; it confirms with a write to the log, so a slow feed cannot fire it. Every test on a grid fails if it fires.

**Test.** `TestEveryJobEndsWhateverCrossesItsBindings` (seeded, with a slow log), `TestAForgottenTaskIsFoundAndOfferedAgain`.

**Cost.** A map entry for each unlogged binding, and at most 500 reads and one empty command in each sweep. Not measured.
