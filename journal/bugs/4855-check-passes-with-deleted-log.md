# The check passed after a running matchmaker's state had been deleted

**Found by** an independent model tester of the control plane.

**How it showed.** The folder `replica` was deleted under the leader of a new grid. It wrote on to its open files, and the check said ok, though that member's copy would not outlast a restart.

**Cause.** A member reads its tables once a lease, and a young database has none.

**Fix.** It also looks for the folder then, and the check names a member that lacks it.

**Test.** `TestAMemberWhoseFolderWasDeletedIsNotVerified`.

**Cost.** None.
