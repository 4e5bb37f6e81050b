# 8860 and 8861: what hung at a destination took all of its places

**Found by** an independent model tester of the stores. Both came with the fix of 7007, and were in no release.

**How it showed.** One small output's write hung on a frozen mount within a destination. After 80 s, no user's output reached the sound disk beside it (8860).
Reads of one task's 24 files hung. After three runs of `tess get`, no other only copy there could be fetched, and deliveries stopped (8861).

**Cause.** The places for orders and the turns for reads were one pool each for the whole destination. A call that hangs keeps its place, and the leader and readers
come again for the same file, so one file took them all in time. The 128 first looks had the same fault, in 0.9.0 too.

**Fix.** All go by path, with the shares that origins got for 6904, which are now `diskturns.Shares`. A folder may hold seven eighths of what its siblings leave, and one name has a bound of its own.

| Calls | For one name | For the destination |
|---|---|---|
| Tries of an output or a manifest | 2 | As many as its orders carry |
| Orders of a task's folder | Twice `transfers` | 128 more than that |
| Reads of a file in a folder destination | 8 | 1,024 |
| First looks at a task's folder | Its share | 128 |

An output gets two tries and not one, because a cluster's file system may put the second's new files on a sound server. A third fails at once, so the rest of its order goes on.
Shares with no bound for a name would not do: one file's retries would take hundreds of threads, which is 7007 again.

**Tests.** `courier.TestWritesThatHangHoldUpNoOtherOutputOrFolder`, `courier.TestFoldersThatHangTakeOnlySoManyPlacesAndLeaveSomeBesideThem` and
`destination.TestReadsThatHangHoldUpNoOtherFolderAndFewOfThemNoOtherFile`. The test of 7007 sent one output five times, and now sends five, with the same bound.

**Cost.** A destination that hangs under many tasks can keep 144 orders by default, of up to 16 threads each, and 1,024 reads, where it kept 16 and 64.
An output that has hung twice is not tried again by that store until one of those calls returns.
Threads are finite, so siblings that hang one after another still use up their parent's share: about nine tasks' folders with eight or more hung outputs each,
or four with a hundred or more hung files each that are read again and again.
