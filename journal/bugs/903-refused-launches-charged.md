# 903: launches that EC2 refused were charged, and idled the site

**Found by** an independent model tester of the sites.

**How it showed.** The next launch came after 321 cycles, and 9% of the budget was spent on nothing.

**Cause.** Any error but a throttle left the launch in doubt.

**Fix.** A launch of which every try was refused or throttled is dropped from the ledger at once. It now takes 2 cycles. Time in a batch queue is still charged, which errs within the budget.

**Test.** `backend.TestALaunchIsRefusedOnlyIfEveryTryOfItWas`, `factory.TestARefusedLaunchIsAFailureThatKeepsNoPlaceAndCostsNothing`.

**Cost.** None. Tested only against a mock.
