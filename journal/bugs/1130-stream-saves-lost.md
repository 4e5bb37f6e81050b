# A streaming program lost every save while the caches hiccuped

**Found by** an independent model tester of the fixes. The fix of 202 caused it.

**How it showed.** A program that read on in one request, and left it to save, met a stall of 1 s in each interval. It failed after 8 attempts.

**Cause.** Each save followed a held-up response that was left, so it was refused, and warming could not help.

**Fix.** The program starts again in the same attempt and is asked to save twice as soon, down to a 64th of the interval, until a save falls between two stalls. Each good save lengthens the interval by a quarter. The attempt ends after seven lost in a row.
Forgetting a stall that was read through was rejected: a total timeout that fires just after `SIGTERM` sends the same packets, and its short read would be saved.

**Test.** `TestAProgramWhoseSaveWasSpoiltIsAskedSooner`.

**Cost.** The tester's job commits at its first attempt in 49 s, against 18 s on 0.5.0, and reads its input 2.6 times. A save on notice that leaves a held-up read is still lost.

**Still open.** If a read is held up within every 64th of an interval, no save is kept and the job fails in the end (`TestAProgramSavesThoughEveryReadIsHeldUp`). No rule can keep such a save safely. A program that leaves
the read because we asked, and one whose timer ended the read just then and which takes that for the file's end, close the same connection and exit 85. The second has saved a wrong state, and only the state differs.
