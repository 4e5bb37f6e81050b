# A restore left no seeds to spare (8410)

**Found by** an independent model tester, while checking the fix of [6601](6601-old-stores-fool-a-restore.md). **Fixed for a restore without one store. Open if the stores have restarted.**

**How it showed.** After a restore that skipped numbers, a task with 50,000 seeds waited 16 minutes, and one with a million would wait five hours. Release 0.9 skipped nothing there, and could give seeds twice.

**Cause.** Such a restore skips all that each user could have taken, and leaves nothing spare, so that a second restore from the same folders can skip what followed the first.

**Fix.** A restore whose stores prove that it has the whole log leaves a tenth of what was spare, which is 2 million seeds for most users. Every other restore skips a ninth more, which covers any number of those in the history that it lacks.

**Why the rest cannot be fixed.** Let the stores have restarted, and a restore give a user N seeds at once. Put the same folders back, and restore again a minute later. The second restore sees just what the first saw, but for the clock.
So the seeds that it may give are a function of the time, and must move on by N in the least time between two restores. For a million in a minute, all 576 million would last ten hours.
Either such a restore leaves few seeds to spare, or two of them can give the same ones. Equal samples are a silent wrong result, so the user waits.

| Tried on paper | Why not |
|---|---|
| Skip no seeds when the log is proven | With stores that were [removed unheard](6411-removed-stores-run-on.md), whole samples would repeat. |
| A pace that is fast just after the grid's last sign of life, and slows as a logarithm | A million would take a fifth of the outage. But it helps only a grid's first restore, and two restores that disagree on that moment by seconds overlap by millions. |
| A reserve in random order | Samples would share seeds by chance, as under release 0.8. |

**Cost.** A restore without proof uses up a ninth more of each user's seeds, so a backup of 115 days costs all of them, where one of 128 did.
A restore whose proof is false (6411) no longer covers a further restore in the history that it lacks.

**Tests.** `TestARestoreWithProofLeavesSeedsThatNoOtherRestoreGivesAgain`, which fails without the ninth. The script in `known-issues/` shows what is open.
