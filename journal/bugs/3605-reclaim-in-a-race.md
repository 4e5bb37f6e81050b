# Reclaiming the slow machine of a race discarded the racer's work

**Found by** an independent model tester of cut-off regions, races and saves.

**How it showed.** The sound racer was stopped at tick 92, and the job resumed at tick 13.

**Cause.** A racer sent no saves, so it was stopped when its rival ended.

**What failed.** The first fix had every surviving racer save over its rival's saves, which [lost those](4100-lagging-racer-hides-saves.md) when it was behind. The second let it do so only with more steps or twice the processor time.
That left this case open: its program and that of 4100 have the same steps, run time and processor time, with the racer ahead in one and behind in the other. No rule can choose rightly for both.

**Fix.** tess no longer chooses. A racer saves as it runs, under a name of its own, the job's fork. To a cache that is another piece, so caches of any release keep and repair it.
When a race ends with no winner, the job resumes from its own save, or from the fork's if that has more steps. If the steps are equal, it is raced again at once from the fork's, on any idle slot, and the first to finish wins.

**Test.** `TestARacerSavesOnItsOwnMachinesNotice`, `TestARacersSaveAndItsRivalsHideEachOtherOnlyByTheirSteps`, `TestAForkCountsUntilTheJobIsPastIt`, `TestAJobWithAForkIsRacedOnAnyIdleSlot`, `TestAfterARaceAJobIsToldOfBothSaves`.

**Cost.** A raced job takes twice the room for saves, and after a reclaim a second slot that no waiting job wants. Neither was measured. Bindings have new fields, and the log is unchanged.
A fork is given up once the job has run four times as long without it, or has been raced three times. The job is then where it would have been with no race.
