# A pilot in trouble seemed to get work

**Found by** CI, where `TestAFinishedJobKeepsItsOutputWhileTheStoresAreDown` failed once.

**How it showed.** The test's pilot was sent the attempt that it already held. With the leader's answers delayed by 80 ms, that happened in 8 runs of 8.

**Cause.** A relay passes on the answer to an earlier request. Real pilots ignore a binding that they hold, and the test's did not. Reading this showed a real gap beside it: a binding that a pilot had not yet received when it reported trouble was still sent to it.

**Fix.** The test's pilots drop a repeat only if it answers a request from before the binding came, and drop answers that are out of order. The leader takes back a binding that a pilot in trouble does not list.

**Test.** `TestAJobThatAPilotHasYetToStartWhenItReportsTroubleGoesToAnother`.

**Cost.** None known.
