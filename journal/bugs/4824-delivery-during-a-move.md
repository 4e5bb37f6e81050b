# A task that was delivered while `apply` checked a new url stayed at the old one

**Found by** an independent model tester of the operator's tools.

**How it showed.** A short task with `--drop-copies` was delivered during the check. `apply`, `wait` and `grid --check` all passed, and the new storage lacked its only copy.

**Cause.** The folders were listed once, before the check, and deliveries went on being logged until after the change.

**Fix.** From before the check until the change is logged, the leader logs nothing as delivered, so it drops no copy. Afterwards it leaves out what was done at the old place, and those deliveries begin again. Listing again until nothing was new would only have narrowed the gap.

**Test.** `TestATaskThatEndsWhileAMoveIsCheckedGoesToTheNewURL`.

**Cost.** All deliveries pause for as long as the check takes, which is at most 24 s for each destination that moves.
