# A store that was declared lost was awaited at each power cut (8411)

**Found by** an independent model tester, while checking the fix of [6401](6401-old-machine-outvotes-history.md). **Fixed.**

**How it showed.** A grid of one matchmaker had lost a store, and the operator had said so. After the next power cut it waited for that store again.

**Cause.** The declaration only took the store off the roster. A store that returns is put back, so an old disk could not tell whether it had confirmed entries since.

**Fix.** The roster marks a store as lost, and so does a restore with `--without`. One that answers again first has its mark cleared, and is seated only once the roster's stores have that entry.
So if an old disk has the mark, either the store has confirmed nothing since, or another store knows more than that disk. Marks are logged only once no matchmaker of 0.9 is left, and count only while the seated stores can confirm.

**What failed.** Clearing the mark and seating the store in one entry. The model loses a confirmed entry so in ten steps, and that search stays as a test.

**Cost.** A store that returns counts one entry later.

**Tests.** `TestALostStoreIsNotAwaitedAgainUntilItHasReturned`, and the grid "a store is lost" of `TestNoStateOfTheModelBreaksAPromise`.
