# Jobs that fitted no pilot hid a user's jobs that did

**Found by** an independent model tester of the fixes.

**How it showed.** Behind 60,000 jobs of 1,003 MB, jobs of 989 MB did not start on an idle pilot of 1,000 MB. Their user had over 256 classes. It came with the fix of 710.

**Cause.** Both sizes were rounded down to one class, which fitted the pilot. So the larger jobs filled the window, and that class's reserve in it.

**Fix.** Memory is never rounded down to what a pilot with too little for the job has. A class then fits exactly the pilots that its jobs fit.

**Test.** `TestJobsThatFitNoPilotShareNoClassWithThoseThatDo`.

**Cost.** Past 256 classes, a look at each kind of pilot for each job that is read, and up to one more class for each size of pilot; not measured.

**Later.** Jobs that had entered the window for larger pilots kept their class's reserve after those left, and so still hid slightly smaller jobs from a pilot of a new size. The sweep now moves such a job to a reserve of its own (`TestJobsForPilotsThatHaveLeftHideNoSmallerOnes`).
