# Pilots that would not take a job counted for it

**Found by** an independent model tester of the scheduler.

**How it showed** Beside machines that served only another user, a job's input was not copied to an idle region, and its `--estimate` became a limit that nothing met.

**Cause** A shape's limits were the most of each resource among all its pilots, whomever they served and whether or not they were draining.

**Fix** `state/fit.go` has one test, and a shape keeps the limits of real machines, by whom they serve. A job that has long waited for its home's only suitable machine is also copied to an idle one elsewhere.

**Test** `TestPilotsThatWouldNotTakeAJobDoNotCountForIt` and `TestInputsLeaveARegionWhoseOnlyMachineForThemIsBusy`.

**Cost** Each review goes through the pilots of the shapes that have changed.
