# A job in pieces, released by its number, is held again before its merge

**Found by** an independent model tester of the fixes.

**How it showed.** A job was cut, its task was held, and the job was released. It ran its pieces and was held again. `why` shows the hold and advises another `release`.

**Cause.** At the end of a piece the job is stored as waiting, which in a held task means held.

**Still open.** Not attempted. The fix would mark the release in the job's history and change what a logged report does, behind the gate, and there was no time to have that tested. No result is wrong.
