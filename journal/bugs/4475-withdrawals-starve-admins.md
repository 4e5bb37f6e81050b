# A user's withdrawals kept an admin's ban from passing

**Found by** an independent model tester of the fixes to access.

**How it showed.** While a user repeated `dataset share --without`, `admin ban` from 50 ms away never took effect. No release had it.

**Cause.** Each withdrawal raises the directory's epoch, and an admin's change counts only at the epoch that its client read.

**Fix.** It also counts if only withdrawals have come since.

**Test.** `TestOnlyAdminsAndServersOutdateAnAdminsRequest`.

**Cost.** One new field in the registry. Until the ban, such a user still makes every server and pilot fetch the directory again and again.
