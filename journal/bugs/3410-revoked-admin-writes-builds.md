# Leave to upload a build outlived its admin

**Found by** an independent model tester of access control.

**How it showed.** The stores took a build from an admin who had been revoked and banned.

**Cause.** That capability was not tied to its holder.

**Fix.** It is signed as all others are.

**Test.** `TestEveryLossOfARightEndsEveryUseOfIt`.

**Cost.** None in speed or format.
