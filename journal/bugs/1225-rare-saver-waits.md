# A job of long steps waited its whole length beside idle pilots

**Found by** the developers, and shown by an independent model tester of the sites.

**How it showed.** A job of five two-hour steps still waited after 120 leases for a factory's steady pilots, which stayed pending.

**Cause.** The wait was cut to 20 leases only for jobs that cannot save at all.

**Fix.** It gives up on a factory that has had no steady pilot for 60 leases. A first fix made that 20, which [weakened P6](3611-avoidable-exceptions.md). While any running steady machine fits the job, it still waits for that.

**Test.** `TestAJobOfLongStepsGivesUpOnAFactoryThatStartsNothingForAnHour`. An older test that demanded the long wait now demands 60 leases.

**Later.** That left such a job on the reclaimable machine for good, which weakened P6. It now gets a steady machine once one is idle, as a job that cannot save does: by a race, or by a move if it saves when it is asked
(`TestAJobOfRareSavesTakesASteadyMachineOnceOneIsIdle`, `TestARacerOfLongStepsGoesOnAloneOnASteadyMachine`).

**Cost.** Such a job may run on a reclaimable machine sooner, where a reclaim costs it one long step.
