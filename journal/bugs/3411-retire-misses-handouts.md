# A retirement overlooked the jobs that a relay had started

**Found by** an independent model tester of regions.

**How it showed.** `key retire` succeeded while such jobs ran, and they ran again.

**Cause.** It went by when a job began, but a relay's tickets may have been signed long before.

**Fix.** It waits for every live job that a relay started. The log does not say which key signed a ticket.

**Test.** `TestAJobThatARelayStartedAfterARotationMayNeedTheOldKey`.

**Cost.** A retirement may wait for such a job though it has the new key.
