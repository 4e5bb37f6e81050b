# 6304 and 5268: state that an image left out, and did not decline

**Found by** independent model testers.

**How they showed.** A script read items from a named pipe that only its writer kept open. After a resume the pipe was empty, and the job committed 7 items of 20 (6304).
A program that grew its mapping of a deleted file after a resume died of `SIGBUS` (5268). One whose `flock` was held only by a mapping lost it (a part of 5274).

**Cause.** In each case the saver copied what it could reach through the program's descriptors and mappings, and took that for all.

**Fix.** A pipe that holds bytes and has no reader is opened for reading through `/proc`, and copied. To decline it would have left such a script unsaved for good.
The rest of a deleted file cannot be opened without privilege. So the frozen process maps the page after each such area, with `mremap`, and the save is declined if that page exists and no area covers it.
A save is also declined if `/proc/locks` has an `flock` on a mapped file that no descriptor holds.

**Tests.** The case `queued` of `job.TestAResumedProgramHasAllThatItHad`, and `partial` and `locked` of `TestAProgramWithStateThatIsNotOnTheListIsNotSavedAndGoesOn`.
That test had a race of its own: a program freed its socket as it ended, and could be saved in the instant before its exit. Its programs now keep what they hold.

**Costs.** Those two kinds of program run unsaved.
