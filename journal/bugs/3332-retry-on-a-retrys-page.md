# 3332: Retry on a retry's page seemed to do nothing

**Found by** an independent model tester of the page, with eight smaller faults.

**How it showed.** The page and its button stayed as they were while a new retry ran, and after the task was done.

**Cause.** A retry's page shows only its own jobs, which a later retry does not change.

**Fix.** It links to the whole task in place of that button. Downloads keep their folders in their names, so that steps' files differ. Two texts are mended.

**Still open.** A group mate is offered buttons that are then refused. A download neither resumes nor moves to another store, a live log restarts without notice when a racer starts, and the counts do not fit a narrow screen.

**Test.** `web.TestARetryThatHasBeenRetriedOffersNoRetry`. `TestAGroupMateIsOfferedNoCancel` is expected to fail.

**Cost.** None.
