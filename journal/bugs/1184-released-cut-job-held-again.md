# A job in pieces, released by its number, is held again before its merge

**Found by** an independent model tester of the fixes.

**How it showed.** A job was cut, its task was held, and the job was released. It ran its pieces and was held again. `why` shows the hold and advises another `release`.

**Cause.** At the end of a piece the job is stored as waiting, which in a held task means held.

**Fix.** The release is marked in the job's history, and a finished piece of such a job does not hold it. A failure still does.

**Test.** `TestAJobThatIsReleasedFromAHeldTaskGoesOnPastItsPieces`.

**Cost.** One field, which is written only once every matchmaker has this release.
