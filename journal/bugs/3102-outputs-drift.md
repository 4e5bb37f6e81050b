# Central outputs drifted into an unrelated region

**Found by** an independent model tester of the stores.

**How it showed.** After outages of central stores, with no disk lost and the check passing between them, both copies of outputs were in a region that had not made them. Losing that region lost 14 of 24.

**Cause.** Repair rightly uses any store that is up. But the choice of surplus copies took any region that had a copy for the object's home, so the centre deleted its own.

**Fix.** A store asks the leader where an object belongs. That is the job's region if the commit names it, and otherwise the centre. The leader refuses a drop that would leave copies only in other regions, which also stops stores of 0.7.0.

That alone leaves a drift when central stores come back empty, or are drained. So a regional store also goes through its objects after each change of the stores, and sends home those that belong elsewhere. This also mends a grid that has drifted already. Writing the home into each pack was rejected, since stored objects would have none.

**Test.** `TestWhatBelongsAtTheCentreLeavesARegionThatStoodIn`, and `TestCopiesGoToTheNearestTwoSitesAndStayThere`, whose outages now leave a copy on every store.

**Cost.** After each change of the stores, a regional store makes one call to the leader for each 1,024 of its objects. A stray crosses its region's link a second time. Neither is measured. `DropCopies` has two new fields.
