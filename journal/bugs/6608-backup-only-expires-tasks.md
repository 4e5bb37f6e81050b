# Tasks expired after `restore --backup-only`

**Found by** an independent model tester.

**How it showed.** The manual says that no restored task expires, and one did.

**Cause.** If the forgotten log could be read, the restore took each task's time from it. But that log's users may have counted on an output in ways that it does not show.

**Fix.** Every restore that goes back lifts every expiry, and the rules for reading them from the log are deleted.

**Tests.** `TestNoTaskExpiresAfterGoingBack` and `TestGoingBackToABackupDeletesNothingThatWasKeptAndSharesNothingAgain`.

**Cost.** Owners set those times again.
