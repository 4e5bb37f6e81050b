# 905: a machine went before its pilot had handed its jobs back

**Found by** an independent model tester of the sites.

**How it showed.** After a long `pilot.setup`, an Azure event that had already started, or a second and earlier notice.

**Cause.** The lifetime began after the setup. A blank start time overflowed into the far future. A job read its deadline once.

**Fix.** The script takes the setup's time off the lifetime, the subtraction cannot overflow, and the deadline is read until it has passed.

**Test.** `backend.TestASetupsTimeIsTakenOffThePilots`, `cloud.TestAnAzureEventThatHasStartedIsNotice`, `job.TestASecondNoticeBringsTheEndForward`.

**Cost.** A worker with a setup needs `/proc/uptime`.
