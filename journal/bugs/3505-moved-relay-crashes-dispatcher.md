# A relay that moved to another region crashed every leader's dispatcher

**Found by** an independent model tester of cut-off regions.

**How it showed.** The dispatcher panicked 30 times in 30 s, and a healthy region committed none of 200 jobs.

**Cause.** The relay returned a lost handout of its former region. The leader waited to hear more from that region, with which it had never had contact, and used the missing record.

**Fix.** Only a handout of the relay's own region is doubted, and others are settled at once.
Any other panic that keeps coming is traced to its task, which is held with that reason. Three panics in a row while the loop deals with one task name that task. For a panic in the scheduler, which weighs all tasks together, the tasks are closed and opened again group by group, and a group that brings it back is halved. A panic that comes with no task open holds nothing.
Blaming the task that was last read was rejected, since this very bug would have had sound tasks held one after another.

**Test.** `TestALostHandoutOfARelaysFormerRegionIsSettled`, `TestATaskThatMakesTheSchedulerPanicIsFoundAndHeld`, `TestATaskWhoseRunningJobMakesTheDispatcherPanicIsHeld`.

**Cost.** The search takes a few seconds for each halving, during which the closed tasks start no jobs.
