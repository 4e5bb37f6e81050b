# 3332: Retry on a retry's page seemed to do nothing

**Found by** an independent model tester of the page, with eight smaller faults.

**How it showed.** The page and its button stayed as they were while a new retry ran, and after the task was done.

**Cause.** A retry's page shows only its own jobs, which a later retry does not change.

**Fix.** It links to the whole task in place of that button. Downloads keep their folders in their names, so that steps' files differ. Two texts are mended.

| The other faults | Now |
|---|---|
| A group mate was offered buttons that were then refused. | Only the owner and admins are. |
| A download ended when its store died. | It goes on from another copy, if what was sent equals that copy's start. `Range` is still ignored on purpose: a browser could otherwise complete a file whose damage had just been found. |
| With all stores down, a download showed an address. | It says that they do not answer. |
| A live log started again when a racer did. | The page stays with the first attempt that is running. |
| Cancel dropped live logs in silence. | Its button says so. |
| The counts were out of view on a narrow screen. | The bar gives way to them. |
| The search ignored jobs' reasons. | It finds them. |

**Still open.** A cancelled attempt stores no logs. Its end is logged at once, and keeping them needs a later report from its pilot, and so a new logged command. `TestACancelledJobKeepsItsLogs` is expected to fail.

**Test.** In `internal/web`: `TestARetryThatHasBeenRetriedOffersNoRetry`, `TestAGroupMateIsOfferedNoCancel`, `TestAJobIsFoundByItsReason` and `TestADownloadGoesOnFromAnotherCopyOnlyIfItsStartWasSound`. The racer's log, the two texts and the narrow screen have no test.

**Cost.** A job's page makes one more call while it has buttons. A download that goes on reads its start again.

**Ended in 0.9:** a cancelled job [keeps the logs](../kept-logs.md) of what was running. Those of its finished pieces, and of its saves if it was waiting, are still lost.
