# A job lost the lead that it had gained behind a cut

**Found by** the developers, who had stated it as a limit. The replay's checker showed it once it [counted such work](953-breaches-were-warnings.md).

**How it showed.** In `long-cuts` 6001 on 0.7.0, five jobs went on from far behind their own saves after the cut had ended. One had finished its 46 s in the cut-off region, and its second attempt, started elsewhere, still lacked 21 s.

**Cause.** Only the attempts that relays had started were compared with the live one. One that a leader had bound and then given up was simply told to stop, and no later attempt looked at its saves. The comparison also went by run time alone, so a slow machine beat a fast one.

**Fix.** Whenever a pilot or relay tells of an attempt that is over, the leader compares it with the live one, by steps first. If it has saved over a lease more, the live one is stopped, and the job is steered to that region.
A job that resumes also reads the last save of any attempt that was lost in another region, whatever was told of it. Within a step, saves are compared by the processor time that they hold.
A first version missed a job that had given up waiting for a save that was known, which `long-cuts` 6002 showed. Such a job is now stopped when one of those caches is back. The saves of jobs that relays started now get spare copies on the stores too.

**Test.** `TestAnAttemptThatGaveUpOnItsSaveIsStoppedWhenTheCachesAreBack`, `TestAHandoutsSavesAreCopiedOutOfTheirRegion`, `TestAnAttemptGivesWayToTheOneThatItReplacedIfThatRanOnFarAhead`, `TestAnAttemptThatRanOnCountsByWhatItSaved`, `TestAnAttemptThatWasLostInAnotherRegionMayHaveRunOn`, `TestASaveAddsUpItsProcessorTimeUnlessSomeIsUnknown`.

**Cost.** One more restart for such a job, at most three times. A job that has left a dead region asks its caches again at each resume, which takes up to 6 s. A save's note has one more field, which 0.7.0 ignores.

**Later.** Within one step, the lead must now be [large](4430-slow-side-wins-after-a-cut.md), or else it is only raced. The five jobs above are of that kind.

**What no system could end.** While the cut lasts, nothing crosses it, so a job either waits or starts without those saves. [The review of the exceptions](../promise-exceptions.md) has that, and the spare copies of large saves.
