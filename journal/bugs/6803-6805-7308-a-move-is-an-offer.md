# 6803, 6805 and 7308: the scheduler threw away work that an image held

**Found by** independent model testers, on real processes and with no fault. **Fixed.**

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 6803 | A job whose images were being declined was preempted for a wide one. It lost 45 s, with an interval of 3 s. | The pilot called it movable while images were declined, and the scheduler never took that word back. | The pilot says so only while images are taken, and the leader asks a job to leave only while it does. The scheduler drops the flag when a save is declined or two intervals late, whatever the pilot's release. |
| 6805 | To give back a factory's pilot, a job was moved towards a machine of another class, and lost everything. | Repacking had its own test of where a job could go, which left out the class. | Repacking and racing use one test, `Welcomes`, which has what matching asks. A raced job is not repacked either. |
| 7308 | A job gave up its image beside an idle machine of its class. | Idle pilots that look alike share one search, and two of them are tried. Classes looked alike. | The class is part of what makes pilots alike. |

**Cost.** There are more groups of idle pilots to search. With the other changes, the planner took 7% ± 6 more time in the model, on a shared machine.

**What is left.** A job whose image is declined for the first time just as it is moved still leaves, and loses under one interval. Pilots that differ only in their hosts are still sampled, which matters only to a job that avoids most of them.

**Tests.** `schedule/tail_test.go` has one for each, and each failed before. `TestAnAttemptIsSavingOnlyWhileItsImagesAreTaken` has the pilot's part. The testers' three scripts pass.
