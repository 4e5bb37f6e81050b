# A drill whose restore heard no store overwrote the live grid's log

**Found by** an independent model tester of the stores' fixes.

**How it showed.** `restore --backup-only` ran beside a live grid, through a dead proxy. Its folder was started, and took the stores when the live matchmakers all restarted. A committed task was gone.

**Cause.** Only a store that the restore had heard could mark it as a drill, or object later.

**Fix.** Each store remembers when it last knew a leader to be at work. A group whose restore may have left something out claims no store that has been led since, and it goes on asking that until it has the stores that it needs. For a store that the restore heard, it compares two of that store's own readings. For another it compares two spans, each on one clock. The first messages after a silence do not count, since a paused store finds old ones when it wakes. This also covers a leader that was paused during the restore.

Making `--backup-only` stop for silent stores was rejected: it is used when the stores are down.

Stores of release 0.7 keep no such time. [4405](4405-drill-still-takes-live-stores.md) has what is done about those.

**Test.** `TestADrillThatHeardNoStoreNeverTakesThem`, `TestARestoreThatForgetsGivesWayToAGroupThatHasWorkedSince` and `TestAStoreRemembersWhenItWasLedButNotWhatWaitedForItToWake`.

**Cost.** New fields in `Look` and the ledger, and one unsynced write a second on each store. If a clock jumps between such a restore and its start, the restore may have to be made again.
