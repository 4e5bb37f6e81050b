# A streaming program lost every save while the caches hiccuped

**Found by** an independent model tester of the fixes. The fix of 202 caused it.

**How it showed.** A program that read on in one request, and left it to save, met a stall of 1 s in each interval. It failed after 8 attempts.

**Cause.** Each save followed a held-up response that was left, so it was refused, and warming could not help.

**Fix.** The program starts again in the same attempt and is asked to save twice as soon, down to a 64th of the interval, until a save falls between two stalls. Each good save lengthens the interval by a quarter. After seven lost in a row the job counts as unsaved, and is asked twice as late each time, until it saves or ends.
Forgetting a stall that was read through was rejected: a total timeout that fires just after `SIGTERM` sends the same packets, and its short read would be saved.

**Test.** `TestAProgramWhoseSaveWasSpoiltIsAskedSooner`, `TestAJobEndsThoughEverySaveIsLostToARead`.

**Cost.** The tester's job commits at its first attempt in 49 s, against 18 s on 0.5.0, and reads its input 2.6 times. A save on notice that leaves a held-up read is still lost. A job that loses every save runs up to three times its length, and stays on its machine.

**Still open.** If a read is held up within every 64th of an interval, no save is kept, so a reclaim costs all since the last (`TestAProgramSavesThoughEveryReadIsHeldUp`). No rule can keep such a save safely. A program that leaves
the read because we asked, and one whose timer ended the read just then and which takes that for the file's end, close the same connection and exit 85. The second has saved a wrong state, and only the state differs.
