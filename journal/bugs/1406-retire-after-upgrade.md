# `key retire` did not wait after a rotation by 0.5.0

**Found by** an independent model tester of the fixes.

**How it showed.** A running job's finished output was refused, and it ran again.

**Cause.** Release 0.5.0 records no time of rotation, so no job seemed older than it.

**Fix.** The time is kept with its key's id. A leader that finds a rotation with no time gives it the present one.

**Test.** `TestARotationOfAnOlderReleaseIsDatedOnce`, `TestAPlainRetirementWaitsOnlyForTheJobsOfTheOldKey`.

**Cost.** That retirement waits for all jobs from before the upgrade. One optional field.
