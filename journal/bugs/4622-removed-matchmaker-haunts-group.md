# A removed matchmaker got back into the group

**Found by** an independent model tester of the core.

**How it showed.** A new matchmaker was removed while it was cut off. When the cut ended it was admitted, and exited as revoked. The check passed, and after the next full stop the others waited for it.

**Cause.** Members sign their own calls to each other, so a revocation did not stop its request, and the group never asked the directory.

**Fix.** The leader admits only a name that the directory lists at that address. So a replaced process cannot put out its successor either. The leader also drops any member that has been removed from the grid, and the check names one meanwhile.

**Test.** `TestAnEmptyDiskIsAdmittedOnlyIfTheGridListsIt` and `TestAMemberThatWasRemovedFromTheGridIsATrouble`.

**Cost.** A member that has moved gets its new id only once it has joined from there.
