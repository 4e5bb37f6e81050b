# Reclaiming the slow machine of a race discarded the racer's work

**Found by** an independent model tester of cut-off regions, races and saves.

**How it showed.** The sound racer was stopped at tick 92, and the job resumed at tick 13.

**Cause.** A racer sent no saves, so it was stopped when its rival ended.

**Fix.** A racer holds its last save back. When its rival has gone, and if it is [shown to be ahead](4100-lagging-racer-hides-saves.md), it is told to save and leave, as in a move, and sends that save. The job resumes from it as an ordinary attempt. The slower machine's longer run time does not count as being further on.
Having racers always save was rejected, since one that is behind would hide its rival's saves.

**Test.** `TestARacerSavesOnlyWhenItIsMoved`, `TestARacerThatHasWorkedSavesWhenItsRivalHasGone`.

**Cost.** None. If both machines go at once, the job still resumes from the first attempt's save, as if it had not been raced.

**Still open.** The tester's own program crawls by counting less, with the same steps, run time and processor time as its racer. The program of 4100 looks the same from outside, but there the racer is behind.
No rule can choose rightly for both, so the confirmed save wins, and this racer's work is still dropped. Running both lines on as a new race would lose neither. The last part of `TestARacerLeadsWithinAStep` is expected to fail.
