# `tess up` evicted a real grid's matchmakers

**Found by** an independent model tester of the operator's tools.

**How it showed.** In a folder with a real grid's `client.yaml`, it issued tokens for that grid's names, and its processes took them.

**Cause.** Any `client.yaml` passed for the folder's own. And a new token's join revoked a matchmaker that was working.

**Fix.** `tess up` refuses a `client.yaml` that names none of the folder's addresses. The leader refuses a new token of a member that is sound at another address.

**Test.** `TestUpLeavesTheGridOfAStrangeConfigurationAlone`, `TestANewTokenEvictsNoRunningMatchmaker`.

**Cost.** A replacement waits until the old member is missed.
