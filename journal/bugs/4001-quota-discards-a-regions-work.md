# A quota threw away what a cut-off region had finished

**Found by** an independent model tester of the core.

**How it showed.** Forty jobs had finished. When the link returned five committed, and the others' outputs were deleted.

**Cause.** Adoption applied the quota to a handout as if it were a new start, held the task, and then refused the rest for that hold.

**Fix.** A new, gated form of adoption treats a handout like any job that runs. Neither a quota nor a hold of the grid's own refuses it. A person's hold still does.

**Test.** `TestOnlyAPersonsHoldRefusesAHandoutThatHasBegun`.

**Cost.** A user can pass a quota by what a region finishes in a cut. The first such adoption raises the queue's format to 5.
