# 8470, 8471 and 8474: a place that the log did not know counted as safe

**Found by** an independent model tester of the fixes of 6602 and 8351.

**How they showed.**

- 8470: a destination was renamed or removed. Its deliveries stayed done, `verify` passed over them, and a task expired though a move had lost a file.
- 8471: a folder went to other stores' machines. The deliveries of release 0.9 stayed done, and `tess rm` passed.
- 8474: a server's disk was not mounted, its tasks had been removed, and the one store that remembered them was down. Only copies went under the mount point.

**Cause.** Each took a gap in the record for a yes: a name that the layout lacks, a delivery with no list of stores, and a store that does not answer.

**Fix.** A delivery counts only where the layout can show that it was done.

- One whose destination is gone is left behind. If another name has its place, it is opened again under that name, and otherwise it counts as stopped.
- The registry keeps a folder's former lists of stores, as it does former urls. What a delivery does not say of its place may be any of those, as was already so for the urls of release 0.7.
- The log keeps each url at which it forgets a delivery that had a mark. The stores' memory stays, since a restored log may know less.

Making a first delivery wait for every store would have ended 8474 too, but would stop each new server while one store is down, and forget with a store's disk.
Reading back all that release 0.9 delivered to folders would have ended 8471, but would bring back at the upgrade every folder that a user has deleted.

**Tests.** `e2e.TestADeliveryFollowsANewNameAndCountsNowhereWithoutOne`, `TestTheLogRemembersThatAServersTopWasNotEmpty` and `delivery.TestWhichDeliveriesAMoveLeavesBehind`.

**Cost.** A new name reads everything back once. The tasks of a destination that has been taken out do not expire, and `rm` needs `--force`, until their deliveries are given up. The log has one key for each url.

**What is left.** A change of `stores` that release 0.9 itself applied is on no record. Nor is a server all of whose tasks that release had removed.
